//! The client library against the kernel's own NVMe/TCP target.

use bytes::Bytes;
use rand::prelude::*;
use voldrain_client::{Endpoint, Host, HostConfig};

use crate::guest::{GUEST_ADDRESS, Guest, HOST_NQN, Kernel};

crate::test_on_both_kernels!(client_library_exchanges_data_with_nvmet);

const DISK_BYTES: usize = 4 << 20;

fn client_library_exchanges_data_with_nvmet(kernel: Kernel) {
    let port = voldrain_cluster::reserve_address().unwrap().port();
    let mut guest = Guest::boot(kernel, Some(port));
    guest.run(&format!("start_kernel_target {port} {HOST_NQN}"));

    let mut random = StdRng::seed_from_u64(1);
    let mut expected_data = vec![0; DISK_BYTES];
    for has_digests in [false, true] {
        let mut config = HostConfig::new(HOST_NQN, vec![Endpoint { address: GUEST_ADDRESS.into(), port }]);
        (config.has_header_digest, config.has_data_digest) = (has_digests, has_digests);
        tokio::runtime::Runtime::new().unwrap().block_on(async {
            let host = Host::start(config).unwrap();
            let volume = host.open_volume(1).await.unwrap();
            for length in [512, 4096, 16 << 10, 20 << 10, 256 << 10, 1 << 20].repeat(3) {
                let offset = random.random_range(0..(DISK_BYTES - length) / 512) * 512;
                let range = &mut expected_data[offset..][..length];
                assert!(
                    volume.read(offset as u64, length).await.unwrap() == *range,
                    "{length} bytes at {offset}"
                );
                random.fill_bytes(range);
                volume.write(offset as u64, Bytes::copy_from_slice(range)).await.unwrap();
                range[..length / 1024 * 512].fill(0);
                if length > 512 {
                    volume.write_zeroes(offset as u64, length as u64 / 2).await.unwrap();
                }
            }
            host.close().await;
        });
    }
    std::fs::write(guest.get_share_path("expected"), expected_data).unwrap();
    guest.run(&format!("cmp -n {DISK_BYTES} /dev/ram0 /share/expected"));
}
