//! Finds the addresses by which a machine may also be known.

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::time::Duration;

const LOOKUP_TIMEOUT: Duration = Duration::from_secs(3);

/// Returns `hosts`, as URLs give them, and the addresses of those that resolve. It leaves out loopback and
/// wildcard addresses, which identify no machine.
pub async fn resolve_host_aliases(hosts: &[String]) -> Vec<String> {
    let mut aliases = BTreeSet::new();
    for host in hosts.iter().map(|host| host.trim_matches(['[', ']'])) {
        aliases.insert(host.to_owned());
        if let Ok(Ok(addresses)) =
            tokio::time::timeout(LOOKUP_TIMEOUT, tokio::net::lookup_host((host, 0))).await
        {
            aliases.extend(addresses.map(|address| address.ip().to_string()));
        }
    }
    aliases.retain(|alias| {
        alias != "localhost"
            && !alias.parse::<IpAddr>().is_ok_and(|address| address.is_loopback() || address.is_unspecified())
    });
    aliases.into_iter().collect()
}
