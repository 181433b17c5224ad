package monitoring

import (
	"strings"

	"github.com/prometheus/client_golang/prometheus"
)

const metricPrefix = "slotkv_"

// MetricSet holds the metrics of one scrape. The components keep plain counters,
// so that the request path does not depend on Prometheus.
type MetricSet struct{ metrics []prometheus.Metric }

// Describe implements prometheus.Collector. The set of metrics varies, so it describes none.
func (*MetricSet) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (s *MetricSet) Collect(metrics chan<- prometheus.Metric) {
	for _, metric := range s.metrics {
		metrics <- metric
	}
}

// newDescription takes alternating label names and values.
func newDescription(name, help string, labels []string) *prometheus.Desc {
	values := prometheus.Labels{}
	for index := 0; index < len(labels); index += 2 {
		values[labels[index]] = strings.ToValidUTF8(labels[index+1], "?")
	}
	return prometheus.NewDesc(metricPrefix+name, help, nil, values)
}

func (s *MetricSet) addGauge(name, help string, value float64, labels ...string) {
	s.metrics = append(s.metrics, prometheus.MustNewConstMetric(newDescription(name, help, labels), prometheus.GaugeValue, value))
}

func (s *MetricSet) addFlag(name, help string, isSet bool, labels ...string) {
	value := 0.0
	if isSet {
		value = 1
	}
	s.addGauge(name, help, value, labels...)
}

func (s *MetricSet) addCounter(name, help string, value float64, labels ...string) {
	s.metrics = append(s.metrics, prometheus.MustNewConstMetric(newDescription(name, help, labels), prometheus.CounterValue, value))
}

// addSummary adds a count and a sum, from which a query derives the mean.
func (s *MetricSet) addSummary(name, help string, count uint64, sum float64, labels ...string) {
	s.metrics = append(s.metrics, prometheus.MustNewConstSummary(newDescription(name, help, labels), count, sum, nil))
}

// AddValue adds a metric without labels, which is a counter if its name ends in _total.
func (s *MetricSet) AddValue(name, help string, value float64) {
	if strings.HasSuffix(name, "_total") {
		s.addCounter(name, help, value)
	} else {
		s.addGauge(name, help, value)
	}
}
