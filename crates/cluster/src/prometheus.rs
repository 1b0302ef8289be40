//! What Prometheus needs to watch a cluster: `prometheus --config.file D/prometheus/prometheus.yml`.
//!
//! The targets have a file of their own, which Prometheus reads again when `up` changes it.

use anyhow::Result;

use crate::Cluster;
use crate::manifest::replace_text;

const CONFIG: &str = include_str!("../../../monitoring/prometheus.yml");
const ALERTS: &str = include_str!("../../../monitoring/alerts.yml");

impl Cluster {
    pub(crate) fn save_prometheus(&self) -> Result<()> {
        let dir = self.dir.join("prometheus");
        crate::dirs().recursive(true).create(&dir)?;
        let targets = self.manifest.names().filter_map(|name| {
            let address = self.manifest.metrics_address(name)?;
            Some(format!("- {{targets: ['{address}'], labels: {{instance: {name}, role: {}}}}}\n", name.role))
        });
        replace_text(&dir.join("targets.yml"), &targets.collect::<String>())?;
        replace_text(&dir.join("alerts.yml"), ALERTS)?;
        replace_text(&dir.join("prometheus.yml"), CONFIG)
    }
}
