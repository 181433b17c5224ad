// Package plot draws latency, throughput and events over time as SVG.
package plot

import (
	"bytes"
	"fmt"
	"html"
	"math"
	"slices"
)

// The geometry, in pixels.
const (
	width            = 1100
	leftMargin       = 130
	plotWidth        = width - leftMargin - 20
	latencyTop       = 56
	latencyHeight    = 260
	throughputTop    = latencyTop + latencyHeight + 30
	throughputHeight = 90
	lanesTop         = throughputTop + throughputHeight + 14
	laneHeight       = 16
	axisHeight       = 36
)

const (
	gridColor    = "#ddd"
	spanColor    = "#8064a2"
	failureColor = "#d62728"
)

// Point covers one interval. Latencies are in milliseconds, and 0 if no operation ended.
type Point struct {
	Seconds                                float64
	P50, P99, Max                          float64
	OperationsPerSecond, FailuresPerSecond float64
}

// Span is an event, drawn in the row called Lane.
type Span struct {
	Lane, Detail             string
	StartSeconds, EndSeconds float64
}

// Timeline is the content of one plot.
type Timeline struct {
	Title  string
	Points []Point
	Spans  []Span
}

type canvas struct {
	bytes.Buffer
	*Timeline
	lastSecond float64
}

// RenderSVG returns the plot as a standalone document.
func (t *Timeline) RenderSVG() []byte {
	c := &canvas{Timeline: t, lastSecond: 1e-3}
	var lanes []string
	for _, span := range t.Spans {
		c.lastSecond = max(c.lastSecond, span.EndSeconds)
		lanes = append(lanes, span.Lane)
	}
	for _, point := range t.Points {
		c.lastSecond = max(c.lastSecond, point.Seconds)
	}
	slices.Sort(lanes)
	lanes = slices.Compact(lanes)
	bottom := float64(lanesTop + len(lanes)*laneHeight)
	fmt.Fprintf(c, `<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %d %.0f" font-family="sans-serif" font-size="12">`+"\n",
		width, bottom+axisHeight)
	c.WriteString(`<rect width="100%" height="100%" fill="white"/>` + "\n")
	c.drawText(leftMargin, 20, "start", "black", t.Title)
	c.drawTimeAxis(bottom)
	c.drawLatencies()
	c.drawThroughput()
	c.drawLanes(lanes)
	c.WriteString("</svg>\n")
	return c.Bytes()
}

func (c *canvas) scaleTime(seconds float64) float64 {
	return leftMargin + plotWidth*max(0, seconds)/c.lastSecond
}

func (c *canvas) drawText(x, y float64, anchor, color, text string) {
	fmt.Fprintf(c, `<text x="%.1f" y="%.1f" text-anchor="%s" fill="%s">%s</text>`+"\n", x, y, anchor, color, html.EscapeString(text))
}

func (c *canvas) drawGridLine(x1, y1, x2, y2 float64) {
	fmt.Fprintf(c, `<path d="M%.1f %.1fL%.1f %.1f" stroke="%s"/>`+"\n", x1, y1, x2, y2, gridColor)
}

func (c *canvas) drawLevel(y float64, label string) {
	c.drawGridLine(leftMargin, y, leftMargin+plotWidth, y)
	c.drawText(leftMargin-6, y+4, "end", "black", label)
}

// drawSeries leaves a gap where getY returns NaN.
func (c *canvas) drawSeries(color string, getY func(Point) float64) {
	c.WriteString(`<path d="`)
	command := 'M'
	for _, point := range c.Points {
		if y := getY(point); math.IsNaN(y) {
			command = 'M'
		} else {
			fmt.Fprintf(c, "%c%.1f %.1f", command, c.scaleTime(point.Seconds), y)
			command = 'L'
		}
	}
	fmt.Fprintf(c, `" fill="none" stroke="%s"/>`+"\n", color)
}

// roundUp returns the lowest of 1, 2 and 5 times a power of ten that is at least value.
func roundUp(value float64) float64 {
	power := math.Pow(10, math.Floor(math.Log10(value)))
	for _, factor := range []float64{1, 2, 5} {
		if factor*power >= value {
			return factor * power
		}
	}
	return 10 * power
}

func (c *canvas) drawTimeAxis(bottom float64) {
	step := roundUp(c.lastSecond / 12)
	for index := 0.0; index*step <= c.lastSecond; index++ {
		x := c.scaleTime(index * step)
		c.drawGridLine(x, latencyTop, x, bottom)
		c.drawText(x, bottom+18, "middle", "black", fmt.Sprintf("%.6g s", index*step))
	}
}

func (c *canvas) drawLatencies() {
	lowest, highest := 1.0, 10.0
	for _, point := range c.Points {
		if point.P50 > 0 {
			lowest, highest = min(lowest, point.P50), max(highest, point.Max)
		}
	}
	lowExponent, highExponent := math.Floor(math.Log10(lowest)), math.Ceil(math.Log10(highest))
	scale := func(millis float64) float64 {
		if millis <= 0 {
			return math.NaN()
		}
		return latencyTop + latencyHeight*(highExponent-math.Log10(millis))/(highExponent-lowExponent)
	}
	for exponent := lowExponent; exponent <= highExponent; exponent++ {
		c.drawLevel(scale(math.Pow(10, exponent)), fmt.Sprintf("%.6g ms", math.Pow(10, exponent)))
	}
	for index, series := range []struct {
		label, color string
		getMillis    func(Point) float64
	}{
		{"maximum latency", "#ff7f0e", func(p Point) float64 { return p.Max }},
		{"p99", "#1f77b4", func(p Point) float64 { return p.P99 }},
		{"p50", "#2ca02c", func(p Point) float64 { return p.P50 }},
	} {
		c.drawText(leftMargin+120*float64(index), latencyTop-10, "start", series.color, series.label)
		c.drawSeries(series.color, func(p Point) float64 { return scale(series.getMillis(p)) })
	}
}

func (c *canvas) drawThroughput() {
	highest := 1.0
	for _, point := range c.Points {
		highest = max(highest, point.OperationsPerSecond, point.FailuresPerSecond)
	}
	highest = roundUp(highest)
	scale := func(rate float64) float64 { return throughputTop + throughputHeight*(1-rate/highest) }
	c.drawLevel(scale(highest), fmt.Sprintf("%.0f ops/s", highest))
	c.drawLevel(scale(0), "0")
	c.drawText(leftMargin, throughputTop-6, "start", "black", "succeeded")
	c.drawText(leftMargin+120, throughputTop-6, "start", failureColor, "failed or unknown")
	c.drawSeries("black", func(p Point) float64 { return scale(p.OperationsPerSecond) })
	c.drawSeries(failureColor, func(p Point) float64 { return scale(p.FailuresPerSecond) })
}

func (c *canvas) drawLanes(lanes []string) {
	for index, lane := range lanes {
		c.drawText(leftMargin-6, float64(lanesTop+index*laneHeight+11), "end", "black", lane)
	}
	for _, span := range c.Spans {
		x := c.scaleTime(span.StartSeconds)
		fmt.Fprintf(c, `<rect x="%.1f" y="%d" width="%.1f" height="%d" fill="%s" opacity="0.7"><title>%s</title></rect>`+"\n",
			x, lanesTop+slices.Index(lanes, span.Lane)*laneHeight, max(1, c.scaleTime(span.EndSeconds)-x), laneHeight-3,
			spanColor, html.EscapeString(span.Detail))
	}
}
