// Package statuspage renders the controller's read-only status page. The page is
// one HTML document with inline SVG, and its script only refreshes it.
package statuspage

import (
	"bytes"
	"context"
	"crypto/sha256"
	_ "embed"
	"encoding/base64"
	"fmt"
	"html/template"
	"net/http"
	"sync"
	"time"

	"github.com/dustin/go-humanize"
)

const (
	// maxSnapshotAge bounds the load that viewers cause: a snapshot asks every shard.
	maxSnapshotAge = 2 * time.Second
	// fetchTimeout covers leaderTimeout and the calls to the nodes, and is below the timeout of refreshScript.
	fetchTimeout = 8 * time.Second
)

var (
	//go:embed page.html
	pageSource string
	//go:embed page.css
	styleSheet string
	//go:embed refresh.js
	refreshScript string
)

// getContentSecurityPolicy allows no script but refreshScript.
var getContentSecurityPolicy = sync.OnceValue(func() string {
	digest := sha256.Sum256([]byte(refreshScript))
	return "default-src 'none'; style-src 'unsafe-inline'; connect-src 'self'; frame-ancestors 'none'; script-src 'sha256-" +
		base64.StdEncoding.EncodeToString(digest[:]) + "'"
})

var getPageTemplate = sync.OnceValue(func() *template.Template {
	return template.Must(template.New("page").Funcs(template.FuncMap{
		"styleSheet":    func() template.CSS { return template.CSS(styleSheet) },
		"refreshScript": func() template.JS { return template.JS(refreshScript) },
		"formatAge":     humanize.Time,
		"formatTime":    func(instant time.Time) string { return instant.UTC().Format(time.DateTime) },
		"formatRate":    formatRate,
		"formatBytes":   func(byteCount int64) string { return humanize.Bytes(uint64(max(byteCount, 0))) },
		"formatMicros":  func(micros int64) string { return fmt.Sprintf("%.1f ms", float64(micros)/1000) },
	}).Parse(pageSource))
})

func formatRate(rate float64) string {
	switch {
	case rate >= 1e6:
		return fmt.Sprintf("%.2fM", rate/1e6)
	case rate >= 1e4:
		return fmt.Sprintf("%.0fk", rate/1e3)
	case rate >= 1e3:
		return fmt.Sprintf("%.1fk", rate/1e3)
	case rate >= 10 || rate == 0:
		return fmt.Sprintf("%.0f", rate)
	}
	return fmt.Sprintf("%.1f", rate)
}

type handler struct {
	clusterName string
	fetch       func(context.Context) Snapshot

	mutex  sync.Mutex
	cached *pageView
}

// NewHandler returns the page's handler. The query "?paused" turns reloading off.
func NewHandler(clusterName string, fetch func(context.Context) Snapshot) http.Handler {
	return &handler{clusterName: clusterName, fetch: fetch}
}

func (h *handler) getView() pageView {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.cached == nil || time.Since(h.cached.Time) > maxSnapshotAge {
		// The result is shared, so it does not depend on one viewer's connection.
		ctx, cancel := context.WithTimeout(context.Background(), fetchTimeout)
		defer cancel()
		snapshot := h.fetch(ctx)
		h.cached = buildPageView(h.clusterName, snapshot, time.Now())
	}
	return *h.cached
}

func (h *handler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	view := h.getView()
	view.IsPaused = r.URL.Query().Has("paused")
	var page bytes.Buffer
	if err := getPageTemplate().Execute(&page, view); err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	w.Header().Set("Content-Type", "text/html; charset=utf-8")
	w.Header().Set("Content-Security-Policy", getContentSecurityPolicy())
	w.Header().Set("X-Content-Type-Options", "nosniff")
	w.Header().Set("Cache-Control", "no-store")
	_, _ = page.WriteTo(w) // It fails only if the viewer has left.
}
