//! The tokio API against the production target on loopback sockets.

use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::join_all;
use voldrain_client::{Error, Host, HostConfig, Volume};
use voldrain_nvme_fixture::{HOST_NQN, SocketCluster, VOLUME_SIZE_BYTES};
use voldrain_types::{HostError, PathState};

async fn wait_until(is_done: impl AsyncFn() -> bool) {
    let wait = async {
        while !is_done().await {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(30), wait).await.expect("condition not reached");
}

async fn start_host() -> (SocketCluster, Host, Volume) {
    let cluster = SocketCluster::start(3).await.unwrap();
    cluster.update_cluster(|cluster| cluster.add_volume(1, &[0, 1, 2], 512));
    let host = Host::start(HostConfig::new(HOST_NQN, cluster.endpoints[..1].to_vec())).unwrap();
    host.wait_until_connected().await.unwrap();
    let volume = host.open_volume(1).await.unwrap();
    (cluster, host, volume)
}

fn create_data(seed: u64, length_bytes: u64) -> Bytes {
    (0..length_bytes / 8).flat_map(|index| (seed << 32 | index).to_le_bytes()).collect()
}

#[tokio::test]
async fn request_above_the_transfer_limit_is_split() {
    let (cluster, _host, volume) = start_host().await;
    let data = create_data(1, (9 << 20) + 512);
    volume.write(512, data.clone()).await.unwrap();
    cluster.update_cluster(|cluster| assert!(cluster.get_data(1)[512..][..data.len()] == data));
    assert!(volume.read(512, data.len()).await.unwrap() == data);
}

#[tokio::test]
async fn grown_volume_is_zeroed_beyond_the_block_count_of_one_command() {
    let (cluster, _host, volume) = start_host().await;
    let size_bytes = 5 * VOLUME_SIZE_BYTES;
    cluster.update_cluster(|cluster| cluster.grow_volume(1, size_bytes));
    wait_until(async || volume.get_info().size_bytes == size_bytes).await;
    for should_deallocate in [false, true] {
        volume.write(size_bytes - 1024, vec![1; 1024].into()).await.unwrap();
        match should_deallocate {
            true => volume.deallocate(0, size_bytes - 512).await.unwrap(),
            false => volume.write_zeroes(0, size_bytes - 512).await.unwrap(),
        }
        assert_eq!(volume.read(size_bytes - 1024, 1024).await.unwrap(), [[0; 512], [1; 512]].concat());
    }
}

#[tokio::test]
async fn split_request_stops_at_its_first_error() {
    let (cluster, _host, volume) = start_host().await;
    cluster.update_cluster(|cluster| cluster.failing_volumes.insert(1, HostError::UnrecoverableRead));
    assert_eq!(volume.read(0, 16 << 20).await, Err(Error::Status(0x281)));
    assert_eq!(cluster.update_cluster(|cluster| cluster.request_count), 4);
}

#[tokio::test]
async fn split_write_completes_after_its_future_is_dropped() {
    let (cluster, _host, volume) = start_host().await;
    let data = create_data(1, 9 << 20);
    assert!(volume.write(0, data.clone()).now_or_never().is_none());
    wait_until(async || cluster.update_cluster(|cluster| cluster.get_data(1)[..data.len()] == data)).await;
}

#[tokio::test]
async fn split_write_at_the_request_limit_is_written_wholly_or_not_at_all() {
    let cluster = SocketCluster::start(1).await.unwrap();
    cluster.update_cluster(|cluster| (1..=2).for_each(|nsid| cluster.add_volume(nsid, &[0], 512)));
    let mut config = HostConfig::new(HOST_NQN, cluster.endpoints.clone());
    config.io_timeout = Duration::from_secs(3600);
    let host = Host::start(config).unwrap();
    let (volume, stalled_volume) = (host.open_volume(1).await.unwrap(), host.open_volume(2).await.unwrap());
    cluster.update_cluster(|cluster| cluster.hold_requests(2));
    let start_stalled_read = || assert!(stalled_volume.read(0, 512).now_or_never().is_none());
    (0..65_535).for_each(|_| start_stalled_read());
    let data = create_data(1, 6 << 20);
    assert_eq!(volume.write(0, data.clone()).await, Ok(()));
    start_stalled_read();
    assert_eq!(volume.write(0, create_data(2, 6 << 20)).await, Err(Error::Overloaded(65_536)));
    cluster.update_cluster(|cluster| assert!(cluster.get_data(1)[..data.len()] == data));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn concurrent_writers_read_their_data_through_switchovers_and_resets() {
    let (cluster, _host, volume) = start_host().await;
    let writers = (0..16).map(|index| {
        let volume = volume.clone();
        tokio::spawn(async move {
            for round in 0..50 {
                let data = create_data(round, 512 << (index % 10));
                volume.write(index << 20, data.clone()).await.unwrap();
                assert!(volume.read(index << 20, data.len()).await.unwrap() == data);
            }
        })
    });
    let writers: Vec<_> = writers.collect();
    let get_request_count = || cluster.update_cluster(|cluster| cluster.request_count);
    for index in 1..=30 {
        wait_until(async || get_request_count() >= index * 50).await;
        cluster.update_cluster(|cluster| cluster.set_path_state(1, index % 3, PathState::NonOptimized));
        cluster.update_cluster(|cluster| cluster.switch_over(1, index % 3));
        if index % 10 == 0 {
            cluster.close_connections(index % 3);
        }
    }
    join_all(writers).await.into_iter().for_each(Result::unwrap);
}

#[tokio::test]
async fn volume_opens_by_uuid() {
    let (_cluster, host, volume) = start_host().await;
    assert_eq!(host.open_volume_by_uuid(volume.get_info().uuid).await.unwrap().get_info().nsid, 1);
}

#[tokio::test]
async fn reattached_volume_opens_under_its_new_nsid() {
    let (cluster, host, volume) = start_host().await;
    volume.write(0, create_data(1, 512)).await.unwrap();
    cluster.update_cluster(|cluster| cluster.set_replicas(1, &[]));
    wait_until(async || host.get_status().await.unwrap().volumes.is_empty()).await;
    cluster.update_cluster(|cluster| {
        cluster.reattach_volume(1, 2);
        cluster.set_replicas(2, &[0, 1, 2]);
    });
    let volume = host.open_volume_by_uuid(volume.get_info().uuid).await.unwrap();
    assert_eq!(volume.get_info().nsid, 2);
    assert_eq!(volume.read(0, 512).await.unwrap(), create_data(1, 512));
}

#[tokio::test]
async fn former_attachment_that_an_outdated_node_reports_is_not_opened() {
    let (cluster, host, volume) = start_host().await;
    cluster.update_cluster(|cluster| {
        cluster.isolated_nodes.insert(2);
        cluster.set_replicas(1, &[]);
    });
    wait_until(async || host.get_status().await.unwrap().volumes[0].paths.len() == 1).await;
    let attach_volume = async {
        // The driver answers in order, so by then the open has asked about the former attachment.
        host.get_status().await.unwrap();
        cluster.update_cluster(|cluster| {
            cluster.reattach_volume(1, 2);
            cluster.set_replicas(2, &[0, 1, 2]);
            cluster.fail_over(2, 0);
        });
    };
    let (result, ()) = tokio::join!(biased; host.open_volume_by_uuid(volume.get_info().uuid), attach_volume);
    assert_eq!(result.unwrap().get_info().nsid, 2);
}

#[tokio::test]
async fn unattached_volume_is_unavailable_and_the_error_names_it() {
    let cluster = SocketCluster::start(1).await.unwrap();
    let mut config = HostConfig::new(HOST_NQN, cluster.endpoints.clone());
    config.io_timeout = Duration::from_millis(200);
    let error = Host::start(config).unwrap().open_volume(7).await.unwrap_err();
    assert!(matches!(&error, Error::Unavailable(message) if message.contains("NSID 7")), "{error}");
}

#[tokio::test]
async fn closing_the_host_fails_its_requests() {
    let (cluster, host, volume) = start_host().await;
    cluster.update_cluster(|cluster| cluster.hold_requests(1));
    let close_host = async {
        wait_until(async || cluster.update_cluster(|cluster| cluster.get_held_request_count(1) == 1)).await;
        host.close().await;
    };
    assert_eq!(tokio::join!(volume.read(0, 512), close_host).0, Err(Error::Closed));
    assert_eq!(volume.read(0, 512).await, Err(Error::Closed));
}

#[tokio::test]
async fn dropping_the_last_handle_closes_all_connections() {
    let (cluster, host, volume) = start_host().await;
    drop(host);
    volume.read(0, 512).await.unwrap();
    drop(volume);
    wait_until(async || cluster.get_connection_count() == 0).await;
}
