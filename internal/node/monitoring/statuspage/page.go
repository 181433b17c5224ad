package statuspage

import (
	"fmt"

	"github.com/dustin/go-humanize"

	"github.com/slotkv/slotkv/internal/rpc/api"
)

func (p *pageWriter) writeDocument() {
	p.writef(`<!doctype html>
<html lang="en">
<head>
<meta charset="utf-8">
<meta name="viewport" content="width=device-width, initial-scale=1">
`)
	if !p.IsPaused {
		p.output.WriteString(`<noscript><meta http-equiv="refresh" content="5"></noscript><script>` + refreshScript + `</script>`)
	}
	p.writef("\n<title>slotkv %s</title>\n", p.ClusterName)
	p.output.WriteString("<style>" + styleSheet + "</style>\n</head>\n<body>\n")
	p.writeHeader()
	if len(p.Shards) == 0 {
		p.writef(`<main class="tables">`)
		p.writeEventSections()
	} else {
		p.writeSummary()
		p.writef("<main>\n")
		p.writeRunningMigrations()
		p.writef(`<div id="tables" class="wide tables">`)
		p.writeListedShards()
		p.writeBusiestSlots()
		p.writeEventSections()
		p.writef("</div>\n")
		p.writeLoadMap()
		p.writeOwnerMap()
		p.writeShardTiles()
		p.writeBusiestKeys()
		p.writeEndedMigrations()
		p.writeAllShards()
		p.writeRouters()
	}
	p.writef("</main>\n</body>\n</html>\n")
}

func (p *pageWriter) writeHeader() {
	p.writef(`<p id="outdated" role="alert" hidden></p>
<header>
  <h1>slotkv <span>%s</span></h1>
  <p id="health" class="badge %s" role="status">%s</p>
  <nav><a href="#busiest-slots">Busiest slots</a> <a href="#ended-migrations">Ended migrations</a> <a href="#all-shards">All shards</a></nav>
  <p class="time"><time id="updated-at">%s UTC</time> · `, p.ClusterName, p.Health.Severity, p.Health.Text, formatTime(p.Time))
	p.writeIf(p.IsPaused, `<a href="?">resume updates</a>`)
	p.writeIf(!p.IsPaused, `<a href="?paused">pause updates</a>`)
	p.writef("</p>\n</header>\n" + `<div id="alerts" class="panel">`)
	if len(p.Alerts) > 0 {
		p.writeAlerts(p.Alerts)
	}
	if len(p.CollapsedAlerts) > 0 {
		p.writef(`<details><summary>%s more</summary>`, len(p.CollapsedAlerts))
		p.writeAlerts(p.CollapsedAlerts)
		p.writef(`</details>`)
	}
	p.writef("</div>\n")
}

func (p *pageWriter) writeAlerts(alerts []alert) {
	p.writef(`<ul class="alerts">`)
	for _, a := range alerts {
		p.writef(`<li class="%s">%s`, a.Severity, a.Text)
		p.writeIf(!a.Onset.Time.IsZero(), ` <span class="onset">since %s UTC%s (%s)</span>`,
			formatTime(a.Onset.Time), selectValue(a.Onset.MayBeEarlier, " or earlier", ""), humanize.Time(a.Onset.Time))
		p.writef(`</li>`)
	}
	p.writef(`</ul>`)
}

func (p *pageWriter) writeSummary() {
	const figure, ratio = "<div><dt>%s</dt><dd>%s</dd></div>\n", "%d / %d"
	p.writef(`<dl id="summary" class="summary panel">`)
	p.writef(figure, "Shards serving", fmt.Sprintf(ratio, p.ServingCount, len(p.Shards)))
	p.writef(figure, "Replicas up", fmt.Sprintf(ratio, p.UpNodeCount, p.NodeCount))
	p.writef(figure, "Controllers up", fmt.Sprintf(ratio, p.UpControllerCount, len(p.Status.Controllers)))
	p.writef(figure, "Spares up", selectValue(!p.LacksLeader, fmt.Sprintf(ratio, p.UpSpareCount, len(p.Status.Spares)), "unknown"))
	p.writeIf(len(p.Status.Routers) > 0, `<div><dt>Routers</dt><dd><a href="#routers">%s</a></dd></div>`, len(p.Status.Routers))
	p.writef(figure, "Operations/s", formatRate(p.Total.OperationsPerSecond))
	p.writef(figure, selectValue(p.ServingCount < len(p.Shards), "Stored in serving shards", "Stored"), formatBytes(p.Total.StoredBytes))
	p.writef(figure, "Busiest shard over mean", fmt.Sprintf("%.2f×", p.LoadImbalance))
	p.writef(figure, "Migrations running", selectValue(!p.LacksLeader, p.Status.ActiveMigrationCount, "unknown"))
	p.writeIf(p.HotPercent != 0, `<div><dt>Hot slots</dt><dd><a href="#busiest-slots">%s, with %s of the load</a></dd></div>`,
		p.HotSlots.Len(), fmt.Sprintf("%.0f%%", p.HotPercent))
	p.writef("</dl>\n")
}

func (p *pageWriter) writeEventSections() {
	p.writeEventSection("process-events", "Failures, starts and elections", p.ProcessEvents)
	p.writeEventSection("migration-events", "Migrations and plans", p.MigrationEvents)
}

func (p *pageWriter) writeEventSection(id, heading string, events eventList) {
	p.writef(`<section id="%s" class="panel"><h2>%s <small>UTC</small></h2>`, id, heading)
	if len(events.Visible) > 0 {
		p.writeEvents(events.Visible)
	} else {
		p.writef(emptyMarkup)
	}
	if len(events.Collapsed) > 0 {
		p.writef(`<details><summary>%s earlier</summary>`, len(events.Collapsed))
		p.writeEvents(events.Collapsed)
		p.writeIf(events.OmittedCount > 0, `<p class="empty">%s more are in <code>slotkv events</code>.</p>`, events.OmittedCount)
		p.writef(`</details>`)
	}
	p.writef("</section>\n")
}

func (p *pageWriter) writeEvents(events []api.Event) {
	p.writef(`<ul class="events">`)
	for _, event := range events {
		p.writef(`<li><time title="%s UTC">%s, %s</time> <span>%s</span></li>`,
			formatTime(event.Time), event.Time.UTC().Format("15:04:05"), humanize.Time(event.Time), event.Message)
	}
	p.writef(`</ul>`)
}

func describeShard(shard *shardView) string {
	text := fmt.Sprintf("Shard %d: %s", shard.ID, shard.Health.Text)
	if shard.IsServing {
		text += ", " + formatRate(shard.Load.OperationsPerSecond) + " ops/s"
	}
	return text
}

func (p *pageWriter) beginMap(id, label string) {
	p.writef(`<svg id="%s" viewBox="-9 0 265 71" role="img" aria-label="%s">`, id, label)
	for _, band := range p.Bands {
		p.writef(`<text class="band" x="-1" y="%s" dy="2">%s</text>`, band.Y, band.FirstSlot)
	}
}

func (p *pageWriter) endMap() {
	for _, shard := range p.Shards {
		p.writef(`<a href="#shard-%s" tabindex="-1"><path class="target" d="%s"><title>%s</title></path></a>`, shard.ID, shard.Path, describeShard(&shard))
	}
	p.writef("</svg>\n</section>\n")
}

func (p *pageWriter) writeLoadMap() {
	const hotRangeLevel = 2
	p.writef(`<section id="slots-by-load" class="panel"><h2>Slots by load <small>operations/s per slot: <i class="level"></i>0`)
	for index, level := range p.LoadLevels {
		p.writef(` <i class="level level%s"></i>&gt;%s`, index, formatRate(level.MinRate))
		p.writeIf(index == hotRangeLevel, " or in a hot range")
	}
	p.writef(` <i class="unknown"></i>unknown</small></h2>`)
	p.beginMap("load-map", "Load of each slot")
	p.writef(`<path class="level" d="%s"/><path class="unknown" d="%s"/>`, p.AllPath, p.UnknownPath)
	for index, level := range p.LoadLevels {
		p.writef(`<path class="level%s" d="%s"/>`, index, level.Path)
	}
	p.writef(`<path class="border" d="%s"/>`, p.BorderPath)
	p.endMap()
}

func (p *pageWriter) writeOwnerMap() {
	p.writef(`<section id="slots-by-owner" class="panel"><h2>Slots by owner <small><i class="moving"></i>migrating</small></h2>`)
	p.beginMap("owner-map", "Owner of each slot")
	for _, shard := range p.Shards {
		p.writef(`<path fill="hsl(%s 48%% %s%%)" d="%s"/>`, shard.Color.Hue, shard.Color.Lightness, shard.Path)
	}
	p.writef(`<path class="moving" d="%s"/><path class="border" d="%s"/>`, p.MovingPath, p.BorderPath)
	for _, shard := range p.Shards {
		for _, label := range shard.Labels {
			p.writef(`<text class="owner" x="%s" y="%s">%s</text>`, label.X, label.Y, shard.ID)
		}
	}
	p.endMap()
}

func (p *pageWriter) writeShardTiles() {
	p.writef(`<section id="shard-tiles" class="wide panel">
<h2>Shards <small>bar: load relative to the busiest · ▲ degraded · ✖ unavailable</small></h2><div class="shards">`)
	for _, shard := range p.Shards {
		p.writef(`<a id="tile-%s" class="%s" href="#shard-%s" title="%s">%s<i style="width: %s%%"></i></a>`,
			shard.ID, shard.Health.Severity, shard.ID, describeShard(&shard), shard.ID, shard.LoadPercent)
	}
	p.writef("</div>\n</section>\n")
}
