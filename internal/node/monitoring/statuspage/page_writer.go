package statuspage

import (
	"bytes"
	"fmt"
	"html"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// pageWriter renders a pageView. It uses no template, whose reflection makes the linker keep every exported method of every
// library: 15 MB that each node would have resident.
type pageWriter struct {
	*pageView
	output bytes.Buffer
}

// writef escapes each argument, which may stand in text or in a quoted attribute. All verbs of markup are %s.
func (p *pageWriter) writef(markup string, args ...any) {
	escaped := make([]any, len(args))
	for index, argument := range args {
		escaped[index] = html.EscapeString(fmt.Sprint(argument))
	}
	fmt.Fprintf(&p.output, markup, escaped...)
}

func (p *pageWriter) writeIf(isShown bool, markup string, args ...any) {
	if isShown {
		p.writef(markup, args...)
	}
}

func (p *pageWriter) writeNumberCell(label string, value any) {
	p.writef(`<td data-label="%s" class="number">%s</td>`, label, value)
}

func (p *pageWriter) writeShardLink(id api.ShardID) { p.writef(`<a href="#shard-%s">%s</a>`, id, id) }

func (p *pageWriter) writeShardLinkCell(id api.ShardID) {
	p.writef(`<td data-label="Shard" class="number">`)
	p.writeShardLink(id)
	p.writef(`</td>`)
}

func (p *pageWriter) writeSlotsCell(label string, slots slot.Set) {
	const maxExpandedRangeCount = 3
	p.writef(`<td data-label="%s" class="text">`, label)
	if count := len(slots.ListRanges()); count > maxExpandedRangeCount {
		p.writef(`<details class="slots"><summary>%s slots in %s ranges</summary><code>%s</code></details></td>`, slots.Len(), count, slots.String())
	} else {
		p.writef(`<code>%s</code></td>`, slots.String())
	}
}

// selectValue returns value, or replacement unless isKnown.
func selectValue(isKnown bool, value any, replacement string) any {
	if isKnown {
		return value
	}
	return replacement
}

func formatTime(instant time.Time) string { return instant.UTC().Format(time.DateTime) }

func formatBytes(byteCount int64) string { return humanize.Bytes(uint64(max(byteCount, 0))) }

func formatMicros(micros int64) any {
	return selectValue(micros != 0, fmt.Sprintf("%.1f ms", float64(micros)/1000), "–")
}
