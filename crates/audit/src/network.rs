//! Packet loss between processes on the loopback interface of a private network namespace.
//!
//! Each participant has a number N and the address 127.0.1.N. A connection is marked with the
//! number of its initiator: a daemon's group ID, or the last byte of a host's source address.
//! The check's own API calls have no number, so they reach every controller.

use std::cell::Cell;
use std::net::IpAddr;

use anyhow::Result;

use crate::cluster::REPLICATION_PORT;
use crate::report;
use crate::shell::run_command;

const FIRST_HOST_NUMBER: u8 = 100;

pub fn get_address(number: u8) -> IpAddr {
    IpAddr::from([127, 0, 1, number])
}

pub fn get_host_number(host_index: usize) -> u8 {
    FIRST_HOST_NUMBER + host_index as u8
}

/// Returns the (sender, receiver) pairs between two sides, in both directions.
pub fn link_both_ways(side: &[u8], other_side: &[u8]) -> Vec<(u8, u8)> {
    let pairs = side.iter().flat_map(|&number| other_side.iter().map(move |&other| (number, other)));
    pairs.flat_map(|(number, other)| [(number, other), (other, number)]).collect()
}

async fn run_tc(arguments: &str) -> Result<()> {
    run_command(&Vec::from_iter(["tc"].into_iter().chain(arguments.split_whitespace()))).await
}

pub struct Network {
    table_count: Cell<u32>,
}

impl Network {
    pub async fn create() -> Result<Self> {
        run_command(&["ip", "link", "set", "lo", "up"]).await?;
        let rules: String = (1..get_host_number(crate::load::HOST_COUNT))
            .map(|number| match number < FIRST_HOST_NUMBER {
                true => format!("meta skgid {number} ct mark set {number};"),
                false => format!("ip saddr {} ct mark set {number};", get_address(number)),
            })
            .collect();
        let rules = format!("ct state != new accept; {rules}");
        let table =
            format!("table ip marks {{ chain output {{ type filter hook output priority 0; {rules} }}; }}");
        run_command(&["nft", &table]).await?;
        Ok(Self { table_count: Cell::new(0) })
    }

    /// Drops the packets of each (sender, receiver) pair that also match the nftables expression
    /// `filter`. Returns the name to pass to `unblock_links`.
    pub async fn block_links(&self, links: &[(u8, u8)], filter: &str) -> Result<String> {
        self.add_rules(links, &format!("{filter} drop")).await
    }

    /// Like `block_links`, but the sender's connection is reset.
    pub async fn reset_links(&self, links: &[(u8, u8)]) -> Result<String> {
        self.add_rules(links, "tcp flags & rst == 0 reject with tcp reset").await
    }

    async fn add_rules(&self, links: &[(u8, u8)], statement: &str) -> Result<String> {
        let name = format!("fault{}", self.table_count.replace(self.table_count.get() + 1));
        let mut rules = String::new();
        for &(sender, receiver) in links {
            rules += &format!("ct mark {sender} ip daddr {} {statement};", get_address(receiver));
            rules += &format!("ct mark {receiver} ip saddr {} {statement};", get_address(sender));
        }
        let table =
            format!("table ip {name} {{ chain input {{ type filter hook input priority 0; {rules} }}; }}");
        run_command(&["nft", &table]).await?;
        report::log(format!("{name} applies `{statement}` to {links:?}"));
        Ok(name)
    }

    /// Runs `operation` while node `number` answers other nodes at `rate`, such as 80mbit. One call may run at a time.
    pub async fn run_with_reply_limit<T>(
        &self,
        number: u8,
        rate: &str,
        operation: impl Future<Output = T>,
    ) -> Result<T> {
        let address = get_address(number);
        run_tc("qdisc add dev lo root handle 1: htb").await?;
        run_tc(&format!("class add dev lo parent 1: classid 1:1 htb rate {rate} quantum 65536")).await?;
        run_tc(&format!(
            "filter add dev lo parent 1: protocol ip u32 match ip src {address} \
             match ip sport {REPLICATION_PORT} 0xffff flowid 1:1"
        ))
        .await?;
        let output = operation.await;
        run_tc("qdisc del dev lo root").await?;
        Ok(output)
    }

    /// Runs `operation` while each participant of `numbers` sends and receives at `rate`, through queues of
    /// `queue_length` packets. A packet between two of them counts for its sender. It excludes `run_with_reply_limit`.
    pub async fn run_with_bandwidth_limit<T>(
        &self,
        numbers: &[u8],
        rate: &str,
        queue_length: u32,
        operation: impl Future<Output = T>,
    ) -> Result<T> {
        run_tc("qdisc add dev lo root handle 1: htb").await?;
        let mut rules = String::new();
        for (digit, own_field, peer_direction) in [(1, "daddr", "reply"), (2, "saddr", "original")] {
            for &number in numbers {
                let (class, address) = (format!("1:{digit}{number:02x}"), get_address(number));
                run_tc(&format!("class add dev lo parent 1: classid {class} htb rate {rate} quantum 65536"))
                    .await?;
                run_tc(&format!("qdisc add dev lo parent {class} pfifo limit {queue_length}")).await?;
                rules += &format!("ct mark != 0 ip {own_field} {address} meta priority set \"{class}\";");
                rules +=
                    &format!("ct mark {number} ct direction {peer_direction} meta priority set \"{class}\";");
            }
        }
        let table =
            format!("table ip limits {{ chain output {{ type filter hook output priority 1; {rules} }}; }}");
        run_command(&["nft", &table]).await?;
        let output = operation.await;
        run_command(&["nft", "delete", "table", "ip", "limits"]).await?;
        run_tc("qdisc del dev lo root").await?;
        Ok(output)
    }

    pub async fn unblock_links(&self, name: &str) -> Result<()> {
        report::log(format!("{name} ends"));
        run_command(&["nft", "delete", "table", "ip", name]).await
    }
}
