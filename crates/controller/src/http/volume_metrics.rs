//! Prometheus metrics for each volume. They have a path of their own, because a large cluster has 300,000 series.

use std::fmt;
use std::sync::Arc;

use axum::extract::State;
use axum::response::IntoResponse;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::DescriptorEncoder;
use prometheus_client::metrics::MetricType;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;
use voldrain_api::RequestActivity;
use voldrain_types::VolumeRecord;

use super::ServerState;
use super::metrics::encode_metrics;

pub fn build_router() -> OpenApiRouter<ServerState> {
    OpenApiRouter::new().routes(routes!(get_volume_metrics))
}

#[derive(Debug)]
struct Row {
    record: Arc<VolumeRecord>,
    claim: Option<Arc<str>>,
    used_bytes: Option<u64>,
    /// `None` for an idle volume.
    requests: Option<RequestActivity>,
}

#[derive(Debug)]
struct VolumeMetrics(Vec<Row>);

/// Get each volume's latency and used bytes in the OpenMetrics text format. A standby has no series
#[utoipa::path(get, path = "/metrics/volumes", tag = "health", responses((status = OK, body = String)))]
async fn get_volume_metrics(State(state): State<ServerState>) -> impl IntoResponse {
    let Ok(leader) = state.check_leadership().and_then(|()| state.get_leader()) else {
        return encode_metrics(VolumeMetrics(Vec::new()));
    };
    let read_volumes = |catalog: &crate::report::Catalog| (catalog.volumes.clone(), catalog.claims.clone());
    let (volumes, mut claims) = leader.get_reports().read_catalog(read_volumes).await;
    let used_bytes = leader.get_activity().lock_used_bytes().clone();
    let encode = move |fleet: &crate::activity::FleetActivity| {
        let mut requests = fleet.summarize_volumes();
        let rows = volumes.into_iter().map(|(id, record)| Row {
            claim: claims.remove(&id),
            used_bytes: used_bytes.get(&id).copied(),
            requests: requests.remove(record.name.as_str()),
            record,
        });
        encode_metrics(VolumeMetrics(rows.collect()))
    };
    leader.get_activity().read_fleet(encode).await
}

type Gauge = (&'static str, &'static str, fn(&Row) -> Option<f64>);

fn convert_to_seconds(latency_us: u64) -> f64 {
    latency_us as f64 / 1e6
}

#[rustfmt::skip]
const GAUGES: [Gauge; 7] = [
    ("volume_size_bytes", "The size that hosts see.", |row| Some(row.record.size_bytes as f64)),
    ("volume_used_bytes", "What one replica stores, without snapshots.", |row| Some(row.used_bytes? as f64)),
    ("volume_read_iops", "Reads a second in the last 10 s.", |row| Some(row.requests.as_ref()?.read_iops)),
    ("volume_write_iops", "Writes a second in the last 10 s.", |row| Some(row.requests.as_ref()?.write_iops)),
    ("volume_read_latency_seconds", "The mean of the last 10 s.", |row| row.requests.as_ref()?.read_latency_us.map(convert_to_seconds)),
    ("volume_write_latency_seconds", "The mean of the last 10 s.", |row| row.requests.as_ref()?.write_latency_us.map(convert_to_seconds)),
    ("volume_longest_wait_seconds", "The longest request of the last 10 s.", |row| Some(convert_to_seconds(row.requests.as_ref()?.longest_wait_us))),
];

impl Collector for VolumeMetrics {
    /// The encoder does not escape label values, which are all validated names.
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        for (name, help, get_value) in GAUGES {
            let mut encoder = encoder.encode_descriptor(name, help, None, MetricType::Gauge)?;
            for (row, value) in self.0.iter().filter_map(|row| Some((row, get_value(row)?))) {
                let (namespace, claim) =
                    row.claim.as_ref().and_then(|claim| claim.split_once('/')).unwrap_or_default();
                let labels = [
                    ("volume", &*row.record.name),
                    ("namespace", namespace),
                    ("persistentvolumeclaim", claim),
                ];
                encoder.encode_family(&labels)?.encode_gauge(&value)?;
            }
        }
        Ok(())
    }
}
