//! `verify`. A volume that cannot be compared does not hide the results of the others.

use anyhow::{Result, ensure};
use futures::StreamExt;
use voldrain_api::{Client, ClientError, ErrorKind, Verification, VolumeQuery};

use crate::Incomplete;
use crate::context::Context;
use crate::output::{format_list, format_size, print_message};

/// Each comparison reads all replicas of a volume, in competition with host I/O.
const VERIFY_CONCURRENCY: usize = 8;

pub async fn verify_volumes(
    context: &Context,
    client: &Client,
    mut names: Vec<String>,
    all: bool,
) -> Result<()> {
    if all {
        let volumes = client.list_volumes(&VolumeQuery::default()).await?;
        let size = format_size(volumes.iter().map(|volume| volume.size_bytes).sum());
        print_message(format!("verifying {} volumes of {size} in total", volumes.len()));
        names = volumes.into_iter().map(|volume| volume.name).collect();
    }
    let mut results = futures::stream::iter(&names)
        .map(async |name| (name, client.verify_volume(name).await))
        .buffered(VERIFY_CONCURRENCY);
    let mut verifications = Vec::new();
    let mut last_error = None;
    while let Some((name, result)) = results.next().await {
        match result {
            Ok(verification) => verifications.push(verification),
            // The volume was deleted after the listing.
            Err(error) if all && error.get_kind() == Some(ErrorKind::NotFound) => {}
            Err(error) => {
                let is_controller_reachable = matches!(error, ClientError::Api(_));
                let error = anyhow::Error::new(error).context(format!("cannot verify {name}"));
                // The last error is printed as the result of the command.
                if let Some(previous_error) = last_error.replace(error) {
                    print_message(format!("error: {previous_error:#}"));
                }
                if !is_controller_reachable {
                    break;
                }
            }
        }
    }
    if last_error.is_none() || !verifications.is_empty() {
        context.output.print_rows(&verifications)?;
    }
    last_error.map_or_else(|| check_verifications(&verifications), Err)
}

fn check_verifications(verifications: &[Verification]) -> Result<()> {
    let list_volumes = |is_selected: fn(&&Verification) -> bool| -> Vec<&String> {
        verifications.iter().filter(is_selected).map(|verification| &verification.volume).collect()
    };
    let differing = list_volumes(|verification| !verification.identical);
    ensure!(
        differing.is_empty(),
        Incomplete(format!("replicas differ or are corrupt in: {}", format_list(differing)))
    );
    let partial = list_volumes(|verification| !verification.skipped_nodes.is_empty());
    ensure!(
        partial.is_empty(),
        Incomplete(format!("replicas that are not in sync were not compared in: {}", format_list(partial)))
    );
    Ok(())
}
