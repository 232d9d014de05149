//! Selects the address that a storage node advertises on a separate storage network.

use std::net::IpAddr;

use anyhow::{Context, Result, bail};
use ipnet::IpNet;

/// Print this machine's address in the storage network
#[derive(clap::Args)]
pub struct Args {
    /// Ranges such as 10.20.0.0/16. The first one in which the machine has an address is used
    #[arg(required = true, value_name = "CIDR")]
    networks: Vec<IpNet>,
}

/// Takes the lowest of several addresses in one network, so that a restart keeps the address.
fn select_address(networks: &[IpNet], addresses: &[IpAddr]) -> Result<IpAddr> {
    let find_address = |network: &IpNet| addresses.iter().filter(|address| network.contains(*address)).min();
    match networks.iter().find_map(find_address) {
        Some(&address) => Ok(address),
        None => bail!("none of this machine's addresses {addresses:?} is in storage.networks {networks:?}"),
    }
}

pub fn print_address(args: &Args) -> Result<()> {
    let interfaces = if_addrs::get_if_addrs().context("cannot list the network interfaces")?;
    let addresses = Vec::from_iter(interfaces.iter().map(if_addrs::Interface::ip));
    println!("{}", select_address(&args.networks, &addresses)?);
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn first_network_with_an_address_is_used_and_no_other_address_is_a_fallback() {
        let addresses = ["192.0.2.1", "10.2.0.9", "10.2.0.7", "fd00::1"].map(|text| text.parse().unwrap());
        let select = |networks: &[&str]| {
            let networks = Vec::from_iter(networks.iter().map(|text| text.parse().unwrap()));
            select_address(&networks, &addresses).map(|address| address.to_string())
        };
        assert_eq!(select(&["10.1.0.0/16", "10.2.0.0/16", "fd00::/8"]).unwrap(), "10.2.0.7");
        assert_eq!(select(&["fd00::/8"]).unwrap(), "fd00::1");
        let error = select(&["10.1.0.0/16"]).unwrap_err().to_string();
        assert!(error.contains("10.1.0.0/16") && error.contains("192.0.2.1"), "{error}");
    }
}
