//! A volume's schedules and backups.

use voldrain_schema::define_schema;

define_schema! {
    message Protection for voldrain_types::Protection {
        1 => snapshot_schedule: Option<Schedule>,
        2 => backup_schedule: Option<Schedule>,
        3 => repository: Option<String>,
        4 => request: Option<BackupRequest>,
        5 => outcome: Option<RequestOutcome>,
        6 => owner: Option<String>,
    }

    message Schedule for voldrain_types::Schedule {
        1 => interval: u64,
        2 => retained_count: u32,
        3 => since_ms: u64,
    }

    message BackupRequest for voldrain_types::BackupRequest {
        1 => uuid: Bytes,
        2 => repository: String,
        3 => snapshot: Option<Bytes>,
        4 => is_full: bool,
    }

    message BackupSummary for voldrain_types::BackupSummary {
        1 => id: String,
        2 => created_at_ms: u64,
        3 => changed_bytes: u64,
        4 => uploaded_bytes: u64,
    }

    message RequestOutcome for voldrain_types::RequestOutcome {
        1 => uuid: Bytes,
        2 => backup: Option<BackupSummary>,
        3 => error: Option<String>,
    }
}
