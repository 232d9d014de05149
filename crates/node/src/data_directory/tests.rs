use uuid::Uuid;
use voldrain_types::{DiskGeneration, GenerationToken};

use super::identity::FILE_NAMES;
use super::*;

const ENDPOINT: &str = "10.0.0.1:7000";

fn open_directory(path: &Path, node_name: &str) -> DataDirectory {
    DataDirectory::open(path, node_name, None, ENDPOINT.into()).unwrap()
}

/// Returns a directory of node `a` with three shards that has joined a cluster and was not closed.
fn create_directory() -> (tempfile::TempDir, DiskClaim) {
    let root = tempfile::tempdir().unwrap();
    let directory = DataDirectory::open(root.path(), "a", Some(3), ENDPOINT.into()).unwrap();
    (0..3).for_each(|index| fs::create_dir(directory.get_shard_path(index)).unwrap());
    let claim = DiskClaim {
        origin: DiskOrigin::Joined { cluster: Uuid::new_v4(), generation: DiskGeneration(5) },
        tokens: vec![GenerationToken(u64::MAX), GenerationToken(7)],
        ..directory.get_claim()
    };
    directory.save_claims(std::slice::from_ref(&claim)).unwrap();
    (root, claim)
}

fn assert_refused(path: &Path, shard_count: Option<u16>, expected: &str) {
    let error = format!("{:#}", DataDirectory::open(path, "a", shard_count, ENDPOINT.into()).unwrap_err());
    assert!(error.contains(expected), "{error}");
}

/// Calls `function` while each read of the file at `path` fails with `EIO`.
pub(crate) fn with_read_error<T>(path: &Path, function: impl FnOnce() -> T) -> T {
    let contents = fs::read(path).unwrap();
    fs::remove_file(path).unwrap();
    // Address 0 is not mapped.
    std::os::unix::fs::symlink("/proc/self/mem", path).unwrap();
    let result = function();
    let entries = path.parent().unwrap().read_dir().unwrap().map(|entry| entry.unwrap().path());
    let link = entries.into_iter().find(|path| path.is_symlink()).expect("the file was replaced");
    fs::remove_file(&link).unwrap();
    fs::write(link, contents).unwrap();
    result
}

fn copy_identity(source: &Path) -> tempfile::TempDir {
    let copy = tempfile::tempdir().unwrap();
    FILE_NAMES.iter().for_each(|name| _ = fs::copy(source.join(name), copy.path().join(name)).unwrap());
    copy
}

#[test]
fn any_damage_to_one_copy_is_repaired() {
    let ((root, claim), (other_root, _)) = (create_directory(), create_directory());
    let other_directory = open_directory(other_root.path(), "b");
    let other_claim = DiskClaim { node_name: "b".into(), ..other_directory.get_claim() };
    (0..9).for_each(|_| other_directory.save_claims(std::slice::from_ref(&other_claim)).unwrap());
    let outdated = fs::read(root.path().join(FILE_NAMES[0])).unwrap();
    let claim = DiskClaim { tokens: vec![GenerationToken(8)], ..claim };
    open_directory(root.path(), "a").save_claims(std::slice::from_ref(&claim)).unwrap();
    for name in FILE_NAMES {
        let path = root.path().join(name);
        let intact = fs::read(&path).unwrap();
        let flip_bit = |index: usize| {
            let mut bytes = intact.clone();
            bytes[index] ^= 1 << (index % 8);
            Some(bytes)
        };
        let foreign = fs::read(other_root.path().join(name)).unwrap();
        let others =
            [None, Some(Vec::new()), Some(intact[..99].to_vec()), Some(outdated.clone()), Some(foreign)];
        for damaged in (0..intact.trim_ascii_end().len()).step_by(3).map(flip_bit).chain(others) {
            damaged.map_or_else(|| fs::remove_file(&path), |bytes| fs::write(&path, bytes)).unwrap();
            let directory = open_directory(root.path(), "a");
            assert_eq!((directory.get_claim(), directory.get_shard_count()), (claim.clone(), 3));
            assert!(fs::read(&path).unwrap() == intact, "{name} was not repaired");
        }
    }
}

#[test]
fn data_without_any_identity_is_kept_as_an_unidentified_disk() {
    let (root, claim) = create_directory();
    FILE_NAMES.iter().for_each(|name| fs::remove_file(root.path().join(name)).unwrap());
    let directory = open_directory(root.path(), "a");
    assert_eq!((directory.get_claim().origin, directory.get_shard_count()), (DiskOrigin::Unidentified, 3));
    assert_ne!(directory.get_claim().id, claim.id);
}

#[test]
fn unreadable_identity_is_not_replaced() {
    let (root, claim) = create_directory();
    let [lost_path, intact_path] = FILE_NAMES.map(|name| root.path().join(name));
    fs::remove_file(&lost_path).unwrap();
    with_read_error(&intact_path, || {
        assert_refused(root.path(), None, "the identity is unchanged");
        read_node_name(root.path(), "b").unwrap_err();
    });
    assert!(!lost_path.exists());
    assert_eq!(open_directory(root.path(), "a").get_claim(), claim);
}

#[test]
fn unreadable_shard_directory_is_not_taken_for_an_empty_disk() {
    let root = tempfile::tempdir().unwrap();
    std::os::unix::fs::symlink("shard-0", root.path().join("shard-0")).unwrap();
    assert_refused(root.path(), None, "shard-0");
    list_shard_paths(root.path()).unwrap_err();
}

#[test]
fn unreadable_inventory_is_not_taken_for_an_empty_one() {
    let (root, claim) = create_directory();
    let path = root.path().join("inventory.0");
    fs::write(&path, "").unwrap();
    let error = with_read_error(&path, || open_inventory(root.path(), claim.id).unwrap_err());
    assert!(error.to_string().contains("inventory.0"), "{error}");
    open_inventory(root.path(), claim.id).unwrap();
}

#[test]
fn identity_of_release_0_1_0_migrates_once_and_its_shard_count_is_checked() {
    let (root, cluster) = (tempfile::tempdir().unwrap(), Uuid::new_v4());
    let text =
        format!(r#"{{"format_version": 1, "node_name": "a", "cluster": "{cluster}", "shard_count": 3}}"#);
    fs::write(root.path().join("identity.json"), &text).unwrap();
    (0..2).for_each(|index| fs::create_dir(get_shard_path(root.path(), index)).unwrap());
    let claim = open_directory(root.path(), "a").get_claim();
    assert_eq!((claim.get_cluster(), claim.node_name.as_str()), (Some(cluster), "a"));
    // A crash between the two copies leaves the old file in place.
    fs::write(root.path().join("identity.json"), &text).unwrap();
    let directory = open_directory(root.path(), "a");
    assert_eq!((directory.get_claim(), directory.get_shard_count()), (claim, 2));
}

#[test]
fn only_a_copy_of_an_open_directory_at_another_address_loses_its_tokens() {
    let (root, claim) = create_directory();
    let get_tokens = |path: &Path, endpoint: &str| {
        DataDirectory::open(path, "a", None, endpoint.into()).unwrap().get_claim().tokens
    };
    assert_eq!(get_tokens(copy_identity(root.path()).path(), "10.0.0.2:7000"), []);
    assert_eq!(get_tokens(copy_identity(root.path()).path(), ENDPOINT), claim.tokens);
    assert_eq!(get_tokens(root.path(), "10.0.0.2:7000"), claim.tokens);
    open_directory(root.path(), "a").mark_closed().unwrap();
    assert_eq!(get_tokens(copy_identity(root.path()).path(), "10.0.0.2:7000"), claim.tokens);
}

#[test]
fn only_a_directory_that_never_joined_gets_a_new_id_under_another_name() {
    let root = tempfile::tempdir().unwrap();
    let id = open_directory(root.path(), "a").get_claim().id;
    assert_eq!(open_directory(root.path(), "a").get_claim().id, id);
    assert_ne!(open_directory(root.path(), "b").get_claim().id, id);
    assert_eq!(read_node_name(root.path(), "b").unwrap(), None);
    let (root, claim) = create_directory();
    assert_eq!(open_directory(root.path(), "b").get_claim(), claim);
    assert_eq!(read_node_name(root.path(), "b").unwrap().as_deref(), Some("a"));
}

#[test]
fn changed_shard_count_is_refused() {
    assert_refused(create_directory().0.path(), Some(2), "shards = 3");
}

#[test]
fn second_process_is_refused() {
    let (root, _) = create_directory();
    let _first = open_directory(root.path(), "a");
    assert_refused(root.path(), None, "another node process");
}

#[test]
fn unknown_format_version_is_refused() {
    let (root, _) = create_directory();
    let checksum = crc_fast::crc32_iscsi(br#"{"format_version":3}"#);
    let text = format!(r#"{{"format_version": 3, "checksum": {checksum}}}"#);
    fs::write(root.path().join("identity.json"), text).unwrap();
    assert_refused(root.path(), None, "format version 3");
}
