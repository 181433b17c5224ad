//go:build extended

package statuspage

import (
	"flag"
	"fmt"
	"html"
	"image"
	"image/color"
	"image/png"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
)

// screenshotFlag renders docs/images/status-page.png.
var screenshotFlag = flag.String("screenshot", "", "absolute path at which to keep the screenshot of 240 shards")

// runChromium opens target on a server with handler, and returns Chromium's standard output.
func runChromium(t *testing.T, handler http.Handler, target string, extraArgs ...string) string {
	server := httptest.NewServer(handler)
	defer server.Close()
	// The resolver rule keeps the browser's background requests from leaving the machine.
	args := []string{"--headless", "--disable-gpu", "--hide-scrollbars", "--no-proxy-server",
		"--disable-background-networking", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
		"--user-data-dir=" + t.TempDir(), "--window-size=1920,1200", server.URL + target}
	args = append(args, extraArgs...)
	if os.Geteuid() == 0 {
		args = append(args, "--no-sandbox") // Chromium refuses to start as root without it.
	}
	output, err := exec.CommandContext(t.Context(), "chromium", args...).Output()
	require.NoError(t, err, "this test needs chromium on PATH")
	return string(output)
}

func countPixels(screenshot image.Image, expected color.RGBA) (count int) {
	bounds := screenshot.Bounds()
	for index := range bounds.Dx() * bounds.Dy() {
		if color.RGBAModel.Convert(screenshot.At(index%bounds.Dx(), index/bounds.Dx())) == expected {
			count++
		}
	}
	return count
}

func TestBrowserShowsOneHotSlotAmong240Shards(t *testing.T) {
	path := *screenshotFlag
	if path == "" {
		path = filepath.Join(t.TempDir(), "page.png")
	}
	runChromium(t, newFixedHandler("example", buildEventSnapshot()), "/?paused", "--screenshot="+path)
	file, err := os.Open(path)
	require.NoError(t, err)
	defer file.Close()
	screenshot, err := png.Decode(file)
	require.NoError(t, err)

	// The legend and the slot's table row each have a swatch.
	const swatchPixels, minCellPixels, maxCellPixels = 2 * 14 * 10, 3 * 3, 5 * 5
	hottestPixels := countPixels(screenshot, color.RGBA{R: 0x65, G: 0x0f, B: 0x2e, A: 0xff}) - swatchPixels
	require.GreaterOrEqual(t, hottestPixels, minCellPixels, "the one slot of the highest level is visible")
	require.LessOrEqual(t, hottestPixels, maxCellPixels, "no other slot has that level")
	const minTilePixels = 300
	require.Greater(t, countPixels(screenshot, color.RGBA{R: 0xe4, G: 0xf3, B: 0xe7, A: 0xff}), (testShardCount-2)*minTilePixels, "all shards fit on one screen")
}

func TestBrowserKeepsTextAsText(t *testing.T) {
	document := runChromium(t, newFixedHandler("example", addMarkup(buildEventSnapshot())), "/?paused", "--dump-dom")
	require.Contains(t, document, "<title>slotkv example</title>")
	require.Contains(t, document, `<li class="degraded">&lt;img src=x`)
	require.NotContains(t, document, `<img src="x"`)
}

// probeScript focuses a tile, and writes into the title what is left of that state after the updates.
const probeScript = `
const tile = document.getElementById("tile-200"), details = document.querySelector("details");
const isFirstScreenComplete = document.getElementById("running-migrations").getBoundingClientRect().bottom < 600;
details.open = true;
tile.focus();
const keyCell = document.querySelector("#busiest-keys td");
getSelection().selectAllChildren(keyCell);
const tileTop = tile.getBoundingClientRect().top;
setTimeout(() => {
  document.title = ["firstScreen", isFirstScreenComplete, "focus", document.activeElement === tile, "open", details.isConnected && details.open,
    "scroll", scrollY > 0 && Math.abs(tile.getBoundingClientRect().top - tileTop) < 2,
    "selection", getSelection().toString(), "banner", document.elementFromPoint(5, 5).id].join(" ");
}, 7000);`

func TestBrowserUpdatesInPlace(t *testing.T) {
	first, second := buildEventSnapshot(), addMarkup(buildEventSnapshot())
	first.Status.Warnings = append(first.Status.Warnings, "collapsed warning")
	second.Status.Shards, second.Migrations = second.Status.Shards[1:], second.Migrations[:1]
	var requestCount atomic.Int32
	mux := http.NewServeMux()
	mux.HandleFunc("/probe.js", func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, probeScript) })
	mux.HandleFunc("/{$}", func(w http.ResponseWriter, r *http.Request) {
		switch requestCount.Add(1) {
		case 1:
			w.Header().Set("Content-Security-Policy", getContentSecurityPolicy()+" 'self'")
			recorder := httptest.NewRecorder()
			newFixedHandler("example", first).ServeHTTP(recorder, r)
			_, _ = io.WriteString(w, recorder.Body.String()+`<script src="/probe.js"></script>`)
		case 2:
			newFixedHandler("example", second).ServeHTTP(w, r)
		default:
			w.WriteHeader(http.StatusBadGateway)
		}
	})
	document := runChromium(t, mux, "/", "--window-size=1366,768", "--virtual-time-budget=9000", "--dump-dom")
	require.Regexp(t, "<title>firstScreen true focus true open true scroll true selection {event}:leaderboard banner outdated</title>", document[:min(len(document), 12000)])
	for _, text := range []string{`<li class="degraded">&lt;img src=x`, "does not answer (HTTP status 502)", `id="running-412"`} {
		require.Contains(t, document, text)
	}
	for _, text := range []string{`<img src="x"`, `id="shard-0"`, `id="running-411"`} {
		require.NotContains(t, document, text)
	}
}

// focusScript focuses the link of the first listed shard, and writes into the title where the focus and that row are after an update.
const focusScript = `
const link = document.querySelector("#listed-171 a");
link.focus();
setTimeout(() => { document.title = ["focus", document.activeElement === link, "row", document.getElementById("listed-171").rowIndex].join(" "); }, 3000);`

func TestBrowserKeepsTheFocusWhenRowsReorder(t *testing.T) {
	first, second := buildEventSnapshot(), buildEventSnapshot()
	second.Status.Shards[20].IsServing, second.Status.Shards[20].Load.OperationsPerSecond = false, 1e6
	var requestCount atomic.Int32
	mux := http.NewServeMux()
	mux.HandleFunc("/{$}", func(w http.ResponseWriter, _ *http.Request) {
		if requestCount.Add(1) == 1 {
			_, _ = io.WriteString(w, renderPage(t, newFixedHandler("example", first), "/")+"<script>"+focusScript+"</script>")
		} else {
			_, _ = io.WriteString(w, renderPage(t, newFixedHandler("example", second), "/"))
		}
	})
	document := runChromium(t, mux, "/", "--virtual-time-budget=3500", "--dump-dom")
	require.Contains(t, document[:min(len(document), 12000)], "<title>focus true row 2</title>")
}

// layoutScript writes into the title the properties of the framed page's layout.
const layoutScript = `onload = () => {
  const page = frames[0].document, list = (selector) => [...page.querySelectorAll(selector)];
  document.title = ["cutOff", list("html, section").filter((element) => element.scrollWidth > element.clientWidth).length,
    "tallRows", list("tr").filter((row) => row.offsetHeight > 200).length,
    "leaderVisible", page.querySelector("[data-label=Leader]").getBoundingClientRect().bottom < frames[0].innerHeight].join(" ");
};`

func TestBrowserFitsLaptopAndPhone(t *testing.T) {
	snapshot := buildEventSnapshot()
	for index := range slot.ID(300) {
		snapshot.Migrations[0].Slots.Add(2 * index)
		snapshot.Status.Shards[0].Slots.Add(2 * index)
	}
	page := renderPage(t, newFixedHandler("example", snapshot), "/?paused")
	for size, expected := range map[string]string{`width="1366" height="680"`: "cutOff 0 tallRows 0 leaderVisible true", `width="390" height="760"`: "cutOff 0 tallRows 0"} {
		// A frame sets the viewport, because Chromium's window has a minimum width.
		document := runChromium(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			_, _ = fmt.Fprintf(w, `<!doctype html><script>%s</script><iframe %s srcdoc="%s"></iframe>`, layoutScript, size, html.EscapeString(page))
		}), "/", "--dump-dom")
		require.Contains(t, document[:min(len(document), 1000)], "<title>"+expected, size)
	}
}
