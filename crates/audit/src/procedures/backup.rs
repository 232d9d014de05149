//! The ordinary ways to back up the control store and to put the backup back. None of them has a step
//! that tells the controllers.

use std::fs;

use anyhow::{Result, bail};
use rand::prelude::*;

use super::retry_until_ok;
use crate::cluster::Cluster;
use crate::daemon::{Daemon, start_daemons};
use crate::network::get_address;
use crate::shell::run_command;

const BACKUP_PATH: &str = "/dev/shm/store-backup";

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum BackupMethod {
    /// `POST /v1/backup`, and `voldrain controller restore`.
    Command,
    /// A copy of `store.redb`, or of the etcd members' directories.
    StoreFiles,
    /// A copy of the directories of the controllers and the etcd members.
    AllDirectories,
    /// `StoreFiles`, restored beside controllers whose other files are lost.
    StoreFilesOnNewMachines,
    /// `etcdctl snapshot`, restored beside controllers whose files are lost.
    EtcdSnapshot,
    /// The store is deleted, and rebuilt with `recover store --from-nodes`.
    NoBackup,
}

fn get_store_file(controller: &Daemon) -> String {
    format!("{}/store.redb", controller.disk.get_data_directory())
}

fn get_peer_url(member: &Daemon) -> String {
    format!("http://{}:2380", get_address(member.number))
}

async fn run_etcdctl(arguments: &str) -> Result<()> {
    run_command(&Vec::from_iter(["env", "ETCDCTL_API=3", "etcdctl"].into_iter().chain(arguments.split(' '))))
        .await
}

async fn download_backup(cluster: &Cluster) -> Result<()> {
    for endpoint in cluster.get_api_endpoints() {
        let url = format!("{endpoint}/v1/backup");
        if run_command(&["curl", "--silent", "--fail", "-X", "POST", "--output", BACKUP_PATH, &url])
            .await
            .is_ok()
        {
            return Ok(());
        }
    }
    bail!("no controller returned a backup")
}

impl BackupMethod {
    pub fn choose(cluster: &Cluster, rng: &mut StdRng) -> Self {
        use BackupMethod::*;
        let methods =
            [Command, StoreFiles, AllDirectories, StoreFilesOnNewMachines, NoBackup, NoBackup, EtcdSnapshot];
        methods[rng.random_range(0..methods.len() - usize::from(cluster.etcd_members.is_empty()))]
    }

    /// Takes the backup, if this method needs a running control plane.
    pub async fn back_up_running_store(self, cluster: &Cluster) -> Result<()> {
        match self {
            Self::Command => retry_until_ok(async || download_backup(cluster).await).await,
            Self::EtcdSnapshot => {
                let address = get_address(cluster.etcd_members[0].number);
                run_etcdctl(&format!("--endpoints http://{address}:2379 snapshot save {BACKUP_PATH}")).await
            }
            Self::StoreFiles | Self::AllDirectories | Self::StoreFilesOnNewMachines | Self::NoBackup => {
                Ok(())
            }
        }
    }

    /// Takes the backup, if this method needs a stopped control plane.
    pub async fn back_up_stopped_store(self, cluster: &Cluster) -> Result<()> {
        if self.copies_store_file(cluster) {
            fs::copy(get_store_file(&cluster.controllers[0]), BACKUP_PATH)?;
        }
        for daemon in self.list_copied_daemons(cluster) {
            daemon.disk.back_up_data().await?;
        }
        Ok(())
    }

    /// Restores the backup in a stopped control plane, and starts the etcd members.
    pub async fn restore_store(self, cluster: &Cluster) -> Result<()> {
        let Cluster { controllers, etcd_members, .. } = cluster;
        if matches!(self, Self::StoreFilesOnNewMachines | Self::EtcdSnapshot) {
            for controller in controllers {
                controller.disk.erase_data().await?;
            }
        }
        for daemon in cluster.list_control_plane().filter(|_| self == Self::NoBackup) {
            daemon.disk.erase_data().await?;
        }
        if self.copies_store_file(cluster) {
            fs::copy(BACKUP_PATH, get_store_file(&controllers[0]))?;
        }
        for daemon in self.list_copied_daemons(cluster) {
            daemon.disk.restore_data().await?;
        }
        let peers = etcd_members.iter().map(|member| format!("{}={}", member.name, get_peer_url(member)));
        let peers = Vec::from_iter(peers).join(",");
        for member in etcd_members.iter().filter(|_| self == Self::EtcdSnapshot) {
            member.disk.erase_data().await?;
            fs::remove_dir(member.disk.get_data_directory())?;
            run_etcdctl(&format!(
                "snapshot restore {BACKUP_PATH} --name {} --initial-cluster {peers} \
                 --initial-advertise-peer-urls {} --data-dir {}",
                member.name,
                get_peer_url(member),
                member.disk.get_data_directory()
            ))
            .await?;
        }
        start_daemons(etcd_members)?;
        if self == Self::Command {
            let verb = format!("restore {BACKUP_PATH} --force");
            // etcd may have no leader yet.
            retry_until_ok(async || controllers[0].run_other_verb(&verb).await).await?;
        }
        Ok(())
    }

    fn copies_store_file(self, cluster: &Cluster) -> bool {
        matches!(self, Self::StoreFiles | Self::StoreFilesOnNewMachines) && cluster.etcd_members.is_empty()
    }

    /// Lists the daemons whose whole directories are copied.
    fn list_copied_daemons(self, cluster: &Cluster) -> Vec<&Daemon> {
        match self {
            Self::Command | Self::EtcdSnapshot | Self::NoBackup => Vec::new(),
            Self::StoreFiles | Self::StoreFilesOnNewMachines => cluster.etcd_members.iter().collect(),
            Self::AllDirectories => cluster.list_control_plane().collect(),
        }
    }
}
