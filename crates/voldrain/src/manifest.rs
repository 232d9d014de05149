//! Input files: the manifest of `apply -f`, which is YAML or JSON.

use std::fs::File;
use std::io::{self, Read};
use std::path::Path;

use anyhow::{Context, Result, anyhow, ensure};
use bytesize::ByteSize;
use serde_saphyr::budget::BudgetBreach;
use voldrain_api::ApplyRequest;

const EXCERPT_LENGTH: usize = 60;
/// Applies to the file, and to its scalars once every alias is expanded.
const MAX_MANIFEST_SIZE: ByteSize = ByteSize::mib(128);
/// Keys, values, lists and mappings, once every alias is expanded. An entry with every field, three
/// replica nodes and one host has 23, so this is enough for more than 200,000 volumes.
const MAX_YAML_NODE_COUNT: usize = 5_000_000;

/// Reads a file, or stdin for `-`, without its byte order mark. Refuses more than `max_size`.
pub fn read_input(path: &Path, max_size: ByteSize) -> Result<String> {
    let read_text = || {
        let reader: Box<dyn Read> =
            if path == Path::new("-") { Box::new(io::stdin()) } else { Box::new(File::open(path)?) };
        let mut bytes = Vec::new();
        reader.take(max_size.0 + 1).read_to_end(&mut bytes)?;
        ensure!(bytes.len() as u64 <= max_size.0, "it is larger than the limit of {max_size}");
        String::from_utf8(bytes).context("it is not UTF-8 text")
    };
    let text = read_text().with_context(|| format!("cannot read {}", path.display()))?;
    Ok(text.trim_start_matches('\u{feff}').to_owned())
}

/// Merges the documents of a manifest. JSON is a subset of YAML, so one parser reads both.
pub fn read_manifest(path: &Path) -> Result<ApplyRequest> {
    parse_manifest(&read_input(path, MAX_MANIFEST_SIZE)?)
        .with_context(|| format!("invalid manifest {}", path.display()))
}

fn parse_manifest(text: &str) -> Result<ApplyRequest> {
    // The parser's default budget is too small for the manifest of a large fleet. The limits on nodes
    // and scalar bytes count each expansion of an alias, so they bound all the counts that are lifted here.
    let options = serde_saphyr::options! {
        budget: serde_saphyr::budget! {
            max_nodes: MAX_YAML_NODE_COUNT,
            max_total_scalar_bytes: MAX_MANIFEST_SIZE.0 as usize,
            max_events: usize::MAX,
            max_aliases: usize::MAX,
            max_anchors: usize::MAX,
            max_documents: usize::MAX,
            max_merge_keys: usize::MAX,
            enforce_alias_anchor_ratio: false,
        },
        alias_limits: serde_saphyr::alias_limits! { max_total_replayed_events: usize::MAX },
        with_snippet: false,
    };
    let documents: Vec<ApplyRequest> = serde_saphyr::from_multiple_with_options(text, options)
        .map_err(|error| describe_error(text, &error))?;
    ensure!(!documents.is_empty(), "it is empty, expected a `volumes` list");
    Ok(ApplyRequest {
        dry_run: documents.iter().any(|document| document.dry_run),
        volumes: documents.into_iter().flat_map(|document| document.volumes).collect(),
    })
}

fn describe_error(text: &str, error: &serde_saphyr::Error) -> anyhow::Error {
    let limit = match error.original_error() {
        serde_saphyr::Error::Budget { breach: BudgetBreach::Nodes { .. }, .. } => {
            format!("{MAX_YAML_NODE_COUNT} keys and values")
        }
        serde_saphyr::Error::Budget { breach: BudgetBreach::ScalarBytes { .. }, .. } => {
            MAX_MANIFEST_SIZE.to_string()
        }
        _ => {
            let message = error.render_with_formatter(&serde_saphyr::UserMessageFormatter);
            return anyhow!("{message}{}", quote_location(text, error).unwrap_or_default());
        }
    };
    anyhow!("with its aliases expanded it exceeds the limit of {limit}")
}

/// Quotes the text around an error's column, because a type error names neither the key nor the value.
fn quote_location(text: &str, error: &serde_saphyr::Error) -> Option<String> {
    let location = error.location()?;
    let line = text.lines().nth((location.line() as usize).checked_sub(1)?)?;
    let start = (location.column() as usize).saturating_sub(EXCERPT_LENGTH / 2);
    let excerpt: String = line.chars().skip(start).take(EXCERPT_LENGTH).collect();
    Some(format!(", near {:?}", excerpt.trim()))
}

#[cfg(test)]
mod tests {
    use voldrain_api::Size;

    use super::*;

    #[test]
    fn yaml_and_json_are_equivalent() {
        let yaml = parse_manifest("volumes:\r\n\r\n  - name: a\r\n    size: 64MiB\r\n    hosts: [nqn.x]\r\n");
        let json =
            parse_manifest("{\n\t\"volumes\": [{\"name\":\"a\",\"size\":67108864,\"hosts\":[\"nqn.x\"]}]\n}");
        assert_eq!(yaml.unwrap(), json.unwrap());
    }

    #[test]
    fn every_document_is_read() {
        let request = parse_manifest(
            "---\nvolumes: [{name: a, size: 4KiB}]\n---\nvolumes: [{name: b, size: 8192}]\n---\n",
        );
        let sizes: Vec<Size> = request.unwrap().volumes.iter().map(|spec| spec.size).collect();
        assert_eq!(sizes, [Size(4096), Size(8192)]);
    }

    #[test]
    fn name_that_resembles_a_number_stays_text() {
        assert_eq!(parse_manifest("volumes: [{name: 007, size: 4KiB}]").unwrap().volumes[0].name, "007");
    }

    #[test]
    fn unknown_key_is_named_with_its_line() {
        let error = parse_manifest("volumes:\n  - name: a\n    size: 4KiB\n    replica: 2\n")
            .unwrap_err()
            .to_string();
        assert!(error.contains("`replica`") && error.contains("line 4") && !error.contains('\n'), "{error}");
    }

    #[test]
    fn duplicate_key_is_named_without_the_options_of_the_parser() {
        let error = parse_manifest("volumes: [{name: a, size: 4KiB, size: 8KiB}]").unwrap_err().to_string();
        assert!(error.contains("duplicate mapping key `size`") && !error.contains("Options"), "{error}");
    }

    #[test]
    fn value_of_the_wrong_type_is_quoted_with_its_key() {
        let error = parse_manifest("volumes:\n  - name: a\n    size: 4KiB\n    replicas: two\n").unwrap_err();
        assert!(error.to_string().ends_with(r#"near "replicas: two""#), "{error}");
    }

    #[test]
    fn shared_defaults_are_merged_into_150_000_volumes() {
        let defaults = "- &a {name: a, size: 1GiB, replica_nodes: [a, b, c], hosts: [nqn.x]}\n";
        let entries: String = (1..150_000).map(|index| format!("- {{<<: *a, name: v{index}}}\n")).collect();
        let volumes = parse_manifest(&format!("volumes:\n{defaults}{entries}")).unwrap().volumes;
        assert_eq!((volumes.len(), &volumes[149_999].hosts), (150_000, &vec!["nqn.x".to_owned()]));
    }

    #[test]
    fn manifest_of_150_000_volumes_is_read() {
        let entries =
            (0..150_000).map(|index| format!("- {{name: v{index}, size: 1GiB, replica_nodes: [a, b, c]}}\n"));
        let request = parse_manifest(&format!("volumes:\n{}", entries.collect::<String>())).unwrap();
        assert_eq!(request.volumes.len(), 150_000);
    }

    #[test]
    fn fuzzed_manifest_equals_its_json_form_or_is_rejected() {
        let sample = "volumes:\n  - &a\n    name: a\n    size: 64MiB\n    replicas: 3\n    hosts: [nqn.x]\n  - <<: *a\n    name: b\n";
        voldrain_fuzz::fuzz_parser(5000, vec![sample.into()], voldrain_fuzz::mutate_text, |input| {
            let request = parse_manifest(str::from_utf8(input).ok()?).ok()?;
            let json = serde_json::to_vec(&request).unwrap();
            assert_eq!(serde_json::from_slice::<ApplyRequest>(&json).unwrap(), request);
            Some(json)
        });
    }
}
