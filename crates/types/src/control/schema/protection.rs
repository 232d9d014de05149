//! A volume's schedules and backups.

use voldrain_schema::define_schema;

define_schema! {
    message Protection for crate::Protection {
        1 => snapshot_schedule: Option<Schedule>,
        2 => backup_schedule: Option<Schedule>,
        3 => repository: Option<String>,
        4 => request: Option<BackupRequest>,
        5 => outcome: Option<RequestOutcome>,
        6 => owner: Option<String>,
    }

    message Schedule for crate::Schedule {
        1 => interval: u64,
        2 => retained_count: u32,
        3 => since_ms: u64,
    }

    message BackupRequest for crate::BackupRequest {
        1 => uuid: Bytes,
        2 => repository: String,
        3 => snapshot: Option<Bytes>,
        4 => is_full: bool,
    }

    message BackupSummary for crate::BackupSummary {
        1 => id: String,
        2 => created_at_ms: u64,
        3 => changed_bytes: u64,
        4 => uploaded_bytes: u64,
    }

    message RequestOutcome for crate::RequestOutcome {
        1 => uuid: Bytes,
        2 => backup: Option<BackupSummary>,
        3 => error: Option<String>,
    }

    message ProtectionStatus for crate::ProtectionStatus {
        1 => volume: u64,
        2 => scheduled_backup: Option<BackupSummary>,
        3 => snapshot_error: Option<String>,
        4 => backup_error: Option<String>,
        5 => finished_bytes: Option<u64>,
        6 => outcome: Option<RequestOutcome>,
    }

    oneof RepositoryQuery for crate::RepositoryQuery {
        1 => List {
            1 => repository: String,
            2 => owner: Option<String>,
            3 => volume_name: Option<String>,
            4 => after: Option<String>,
        },
        2 => Find { 1 => id: String, },
        3 => Delete { 1 => id: String, },
    }

    message BackupEntry for crate::BackupEntry {
        1 => id: String,
        2 => volume_name: String,
        3 => created_at_ms: u64,
        4 => size_bytes: u64,
        5 => logical_block_size: u32,
        6 => is_scheduled: bool,
        7 => changed_bytes: u64,
        8 => uploaded_bytes: u64,
        9 => stored_bytes: u64,
    }

    message RepositoryAnswer for crate::RepositoryAnswer {
        1 => backups: Vec<BackupEntry>,
        2 => damage_messages: Vec<String>,
        3 => next: Option<String>,
        4 => existed: bool,
        5 => error: Option<String>,
    }
}
