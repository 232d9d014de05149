//! Ends the connections between daemons whose peer has a revoked certificate, or one from a CA that a rotation has removed.
//!
//! Those include every connection from before the rotation, since only a new handshake tells a renewed peer from a
//! revoked one. An expired certificate ends no connection between daemons.

use std::io;
use std::ops::Range;
use std::time::Duration;

use tokio_util::either::Either;

use crate::{Credentials, Stream};

/// The delays between the removal of a CA and the end of a control stream.
pub const CONTROL_REVOCATION_DELAYS: Range<Duration> = Duration::ZERO..Duration::from_secs(1);
/// A node whose control stream and links close together counts as failed, so links close later. The range also
/// spreads their handshakes.
pub const LINK_REVOCATION_DELAYS: Range<Duration> = Duration::from_secs(10)..Duration::from_secs(30);

/// Returns a future that completes a random time in `delays` after the certificate of the peer of `stream` has been
/// revoked, or its CA removed. Without TLS it never completes.
pub fn wait_for_revocation(
    stream: &Stream,
    credentials: Option<&Credentials>,
    delays: Range<Duration>,
) -> impl Future<Output = io::Error> + use<> {
    let chain = match stream {
        Either::Left(_) => None,
        Either::Right(stream) => stream.get_ref().1.peer_certificates().map(<[_]>::to_vec),
    };
    let state = credentials.map(|credentials| credentials.0.clone());
    async move {
        let Some((chain, state)) = chain.zip(state) else { return std::future::pending().await };
        // The handshake may have preceded the latest removal, so that one is checked too.
        let (mut counts, mut checked_count) = (state.revocation_count.subscribe(), 0);
        loop {
            let count = counts.wait_for(|count| *count > checked_count).await.map(|count| *count);
            checked_count = count.expect("`state` holds the sender");
            let mut random_bytes = [0; 4];
            _ = state.provider.secure_random.fill(&mut random_bytes);
            let fraction = f64::from(u32::from_ne_bytes(random_bytes)) / f64::from(u32::MAX);
            tokio::time::sleep(delays.start + (delays.end - delays.start).mul_f64(fraction)).await;
            if state.check_revocations(&chain[0]).is_err() {
                return io::Error::other("the peer's certificate is revoked");
            } else if state.find_issuer(&chain).is_none() {
                return io::Error::other("the CA of the peer's certificate is no longer trusted");
            }
        }
    }
}
