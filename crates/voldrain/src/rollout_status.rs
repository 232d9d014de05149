//! Prints a rollout, and derives the exit code from its state.

use anyhow::{Result, bail, ensure};
use voldrain_api::{Rollout, RolloutNodePhase, RolloutState};

use crate::Incomplete;
use crate::context::Context;
use crate::output::{
    format_fields, format_list, format_rows, format_section, format_short_section, format_time,
};
use crate::tables::get_rollout_nodes;

pub fn print_rollout(context: &Context, rollout: &Rollout) -> Result<()> {
    context.output.print(rollout, || {
        let window_end = rollout.runner.as_ref().and_then(|runner| runner.window_ends_at_ms);
        let fields = [
            ("Command", rollout.settings.command.clone()),
            ("Check", rollout.settings.check_command.clone()),
            ("Window ends", window_end.map(format_time)),
        ];
        format_rows(std::slice::from_ref(rollout))
            + &format!("\n{}", format_fields(fields.map(|(name, value)| (name, format_list(value)))))
            + &format_section("Nodes", &rollout.nodes)
            + &format_short_section("Blockers", &rollout.blockers)
            + &format_section("Held by", rollout.hold.as_ref().map_or(&[], |hold| &hold.volumes[..]))
    })
}

pub fn check_completion(rollout: &Rollout) -> Result<()> {
    let label = &rollout.label;
    match rollout.state {
        RolloutState::Completed => {
            let skipped_nodes: Vec<&str> = get_rollout_nodes(rollout, RolloutNodePhase::Skipped).collect();
            ensure!(
                skipped_nodes.is_empty(),
                Incomplete(format!(
                    "rollout {label} finished, but left behind {}",
                    format_list(skipped_nodes)
                ))
            );
            Ok(())
        }
        RolloutState::Failed if get_rollout_nodes(rollout, RolloutNodePhase::Failed).next().is_none() => {
            bail!(Incomplete(format!(
                "rollout {label} stopped: {}; run it again to resume it",
                format_list(&rollout.message)
            )))
        }
        RolloutState::Failed => bail!(
            "rollout {label} stopped because the command failed for {}: fix the cause and run it again to resume",
            format_list(get_rollout_nodes(rollout, RolloutNodePhase::Failed))
        ),
        state => bail!(Incomplete(format!("rollout {label} is {state}"))),
    }
}
