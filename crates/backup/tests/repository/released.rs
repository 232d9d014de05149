//! Reads the repositories that releases have written. `VOLDRAIN_WRITE_FIXTURE=1` adds those of this release.

use std::path::Path;
use std::process::Command;

use crate::fixture::*;

/// Returns the volume at each of its two backups.
fn build_volumes() -> [Volume; 2] {
    let mut first = Volume::default();
    first.fill_blocks(7..12, 1);
    first.fill_blocks(BLOCK_COUNT - 1..BLOCK_COUNT, 2);
    let mut second = first.clone();
    second.take_snapshot();
    second.fill_blocks(8..9, 3);
    second.discard_blocks(10..11);
    [first, second]
}

fn copy_directory(source: &Path, destination: &Path) {
    assert!(Command::new("cp").arg("-RT").args([source, destination]).status().unwrap().success());
}

#[tokio::test]
async fn backups_of_each_release_are_read_and_continued() {
    let fixtures = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures");
    for (is_encrypted, suffix) in [(false, "plain"), (true, "encrypted")] {
        if std::env::var_os("VOLDRAIN_WRITE_FIXTURE").is_some() {
            let fixture = Fixture::create(is_encrypted).await;
            for mut volume in build_volumes() {
                fixture.back_up_volume(&mut volume).await;
            }
            copy_directory(
                fixture.directory.path(),
                &fixtures.join(format!("{}-{suffix}", env!("CARGO_PKG_VERSION"))),
            );
        }
        let paths = fixtures.read_dir().unwrap().map(|entry| entry.unwrap().path());
        let paths = Vec::from_iter(paths.filter(|path| path.to_str().unwrap().ends_with(suffix)));
        assert!(!paths.is_empty());
        for path in paths {
            let (fixture, mut volumes) = (Fixture::create(is_encrypted).await, build_volumes());
            copy_directory(&path, fixture.directory.path());
            for (number, volume) in (1..).zip(&mut volumes) {
                assert!(
                    fixture.read_backup(number, 0).await.unwrap() == volume.take_snapshot().get_contents()
                );
            }
            assert_eq!(fixture.back_up_volume(&mut volumes[1]).await.0.uploaded_bytes, 0);
        }
    }
}
