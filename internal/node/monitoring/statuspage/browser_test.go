//go:build extended

package statuspage

import (
	"flag"
	"image"
	"image/color"
	"image/png"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

var screenshotFlag = flag.String("screenshot", "", "absolute path at which to keep the screenshot of 240 shards")

// runChromium opens the page of snapshot, and returns Chromium's standard output.
func runChromium(t *testing.T, snapshot Snapshot, action string) string {
	server := httptest.NewServer(newFixedHandler("example", snapshot))
	defer server.Close()
	// The resolver rule keeps the browser's background requests from leaving the machine.
	args := []string{"--headless", "--disable-gpu", "--hide-scrollbars", "--no-proxy-server",
		"--disable-background-networking", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
		"--user-data-dir=" + t.TempDir(), "--window-size=1920,1200", action, server.URL + "/?paused"}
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
	runChromium(t, buildEventSnapshot(), "--screenshot="+path)
	file, err := os.Open(path)
	require.NoError(t, err)
	defer file.Close()
	screenshot, err := png.Decode(file)
	require.NoError(t, err)

	const legendPixels, minCellPixels, maxCellPixels = 14 * 10, 3 * 3, 5 * 5
	hottestPixels := countPixels(screenshot, color.RGBA{R: 0x65, G: 0x0f, B: 0x2e, A: 0xff}) - legendPixels
	require.GreaterOrEqual(t, hottestPixels, minCellPixels, "the one slot of the highest level is visible")
	require.LessOrEqual(t, hottestPixels, maxCellPixels, "no other slot has that level")
	const minTilePixels = 300
	require.Greater(t, countPixels(screenshot, color.RGBA{R: 0xe4, G: 0xf3, B: 0xe7, A: 0xff}), (testShardCount-2)*minTilePixels, "all shards fit on one screen")
}

func TestBrowserKeepsTextAsText(t *testing.T) {
	document := runChromium(t, addMarkup(buildEventSnapshot()), "--dump-dom")
	require.Contains(t, document, "<title>slotkv example</title>")
	require.Contains(t, document, "<li>&lt;img src=x")
	require.NotContains(t, document, `<img src="x"`)
}
