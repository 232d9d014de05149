//! Keeps a route with a low retransmission timeout to each peer, for sockets that cannot have the option
//! `TCP_RTO_MIN_US`: the kernel's own, and all of them before Linux 6.15.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::io;
use std::net::IpAddr;
use std::time::Duration;

use anyhow::Context;
use tokio::time::{Instant, sleep};

use crate::routes::{RouteOwner, update_routes};
use crate::socket_diag::list_peers;

/// A copy follows a change of the original route within this time.
const UPDATE_INTERVAL: Duration = Duration::from_secs(1);
/// A route stays for this long after its peer was last seen, so that a reconnection finds it.
const PEER_LIFETIME: Duration = Duration::from_secs(10);
const MAX_PEER_COUNT: usize = 16_384;

/// The flags of `voldrain peer-routes`.
#[derive(Clone, Debug, clap::Args)]
pub struct PeerRoutesArgs {
    /// A peer is the other end of a TCP connection to or from one of these ports
    #[arg(long, env = "VOLDRAIN_PORTS", value_name = "PORT", value_delimiter = ',',
          default_value = "2379,4420,7401,7422", value_parser = clap::value_parser!(u16).range(1..))]
    pub ports: Vec<u16>,
    /// Also run on Linux 6.15 and later, where voldrain's own sockets need no routes
    #[arg(long, env = "VOLDRAIN_ALWAYS")]
    pub always: bool,
}

/// Removes the routes of its owner when dropped.
struct RouteGuard(RouteOwner);

impl Drop for RouteGuard {
    fn drop(&mut self) {
        if let Err(error) = update_routes(self.0, &BTreeSet::new()) {
            tracing::warn!("cannot remove the routes of protocol {}: {error}", self.0 as u8);
        }
    }
}

/// Follows `list_peers` until the future is dropped, and then removes the routes.
pub(crate) async fn maintain_routes(
    owner: RouteOwner,
    list_peers: impl Fn() -> io::Result<BTreeSet<IpAddr>>,
) -> Infallible {
    let _guard = RouteGuard(owner);
    let (mut seen_times, mut last_error) = (BTreeMap::<IpAddr, Instant>::new(), None);
    loop {
        seen_times.retain(|_, seen_at| seen_at.elapsed() < PEER_LIFETIME);
        let listing =
            list_peers().map(|peers| seen_times.extend(peers.iter().map(|peer| (*peer, Instant::now()))));
        let peers = seen_times.keys().copied().take(MAX_PEER_COUNT).collect();
        let error = listing.and(update_routes(owner, &peers)).err().map(|error| error.to_string());
        if let Some(error) = error.as_ref().filter(|_| error != last_error) {
            tracing::warn!(
                "cannot update the routes to the peers, so a lost packet may cost 200 ms: {error}; \
                 this needs CAP_NET_ADMIN"
            );
        }
        last_error = error;
        sleep(UPDATE_INTERVAL).await;
    }
}

/// Removes the routes that an earlier process left.
pub(crate) fn remove_routes(owner: RouteOwner) {
    drop(RouteGuard(owner));
}

/// Runs `voldrain peer-routes` until SIGTERM or SIGINT.
pub async fn run_peer_routes(args: PeerRoutesArgs) -> anyhow::Result<()> {
    if !args.always && voldrain_tcp::has_minimum_rto_option()? {
        remove_routes(RouteOwner::Service);
        tracing::info!("this kernel has TCP_RTO_MIN_US, so no routes are needed");
        return Ok(());
    }
    list_peers(&args.ports).context("cannot list the TCP connections; this needs the tcp_diag module")?;
    tokio::select! {
        result = crate::wait_for_termination() => result,
        never = maintain_routes(RouteOwner::Service, || list_peers(&args.ports)) => match never {},
    }
}
