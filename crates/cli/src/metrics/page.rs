//! One scrape's worth of metrics, in the OpenMetrics text format.

use std::fmt;

use prometheus_client::encoding::{EncodeMetric, MetricEncoder, NoLabelSet, text};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::info::Info;
use prometheus_client::registry::Registry;
use shoal_env::{Env, Mark, Timings};

/// A counter's name is given without its `_total`.
pub struct Page {
    env: Env,
    registry: Registry,
}

pub trait Number {
    fn value(self) -> f64;
}

impl Number for f64 {
    fn value(self) -> f64 {
        self
    }
}

impl Number for u64 {
    fn value(self) -> f64 {
        self as f64
    }
}

impl Number for bool {
    fn value(self) -> f64 {
        self.into()
    }
}

impl Page {
    pub fn new(env: &Env) -> Self {
        Self { env: env.clone(), registry: Registry::default() }
    }

    pub fn info(&mut self, role: &'static str) {
        let labels = [("role", role), ("version", env!("CARGO_PKG_VERSION"))];
        self.registry.register("shoal_build", "What this process is", Info::new(labels));
    }

    pub fn gauge(&mut self, name: &str, help: &str, number: impl Number) {
        self.registry.register(name, help, Series(MetricType::Gauge, vec![(None, number.value())]));
    }

    pub fn counter(&mut self, name: &str, help: &str, number: impl Number) {
        self.registry.register(name, help, Series(MetricType::Counter, vec![(None, number.value())]));
    }

    pub fn gauges<K: ToString, N: Number>(
        &mut self,
        name: &str,
        help: &str,
        label: &'static str,
        all: impl IntoIterator<Item = (K, N)>,
    ) {
        self.registry.register(name, help, Series::labelled(MetricType::Gauge, label, all));
    }

    pub fn counters<K: ToString, N: Number>(
        &mut self,
        name: &str,
        help: &str,
        label: &'static str,
        all: impl IntoIterator<Item = (K, N)>,
    ) {
        self.registry.register(name, help, Series::labelled(MetricType::Counter, label, all));
    }

    pub fn histogram(&mut self, name: &str, help: &str, timings: Timings) {
        self.registry.register(name, help, Histogram(timings));
    }

    pub fn count_of(&self, mark: Mark) -> u64 {
        self.env.marks().get(mark)
    }

    /// A mark with a counter of its own, which is there while it is still zero.
    pub fn mark(&mut self, name: &str, help: &str, mark: Mark) {
        self.counter(name, help, self.count_of(mark));
    }

    pub fn finish(self) -> String {
        let mut page = String::new();
        text::encode(&mut page, &self.registry).expect("a string takes anything");
        page
    }
}

/// Values, each with a label or none.
#[derive(Debug)]
struct Series(MetricType, Vec<(Option<(&'static str, String)>, f64)>);

impl Series {
    fn labelled<K: ToString, N: Number>(
        kind: MetricType,
        label: &'static str,
        all: impl IntoIterator<Item = (K, N)>,
    ) -> Self {
        Self(
            kind,
            all.into_iter().map(|(key, number)| (Some((label, key.to_string())), number.value())).collect(),
        )
    }

    fn encode_one(&self, encoder: &mut MetricEncoder, value: f64) -> fmt::Result {
        match self.0 {
            MetricType::Counter => encoder.encode_counter::<NoLabelSet, f64, f64>(&value, None),
            _ => encoder.encode_gauge(&value),
        }
    }
}

impl EncodeMetric for Series {
    fn encode(&self, mut encoder: MetricEncoder) -> fmt::Result {
        self.1.iter().try_for_each(|(label, value)| match label {
            Some((name, key)) => self.encode_one(&mut encoder.encode_family(&[(*name, &**key)])?, *value),
            None => self.encode_one(&mut encoder, *value),
        })
    }

    fn metric_type(&self) -> MetricType {
        self.0
    }
}

#[derive(Debug)]
struct Histogram(Timings);

impl EncodeMetric for Histogram {
    fn encode(&self, mut encoder: MetricEncoder) -> fmt::Result {
        let Timings { counts, sum } = self.0;
        let bounds = Timings::BOUNDS_MS.iter().map(|ms| *ms as f64 / 1e3).chain([f64::INFINITY]);
        let buckets: Vec<_> = bounds.zip(counts).collect();
        encoder.encode_histogram::<NoLabelSet>(sum.as_secs_f64(), counts.iter().sum(), &buckets, None)
    }

    fn metric_type(&self) -> MetricType {
        MetricType::Histogram
    }
}
