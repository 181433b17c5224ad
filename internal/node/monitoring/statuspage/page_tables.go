package statuspage

import "fmt"

const (
	emptyMarkup       = `<p class="empty">None.</p>`
	shardHeaderMarkup = `<th class="number">Shard</th><th>State</th><th class="number">Ops/s</th><th class="number">Stored</th><th>Leader</th>`
)

func (p *pageWriter) writeShardCells(shard *shardView) {
	p.writef(`<td><span class="badge %s">%s</span></td>`, shard.Health.Severity, shard.Health.Text)
	p.writeNumberCell("Ops/s", selectValue(shard.IsServing, formatRate(shard.Load.OperationsPerSecond), "unknown"))
	p.writeNumberCell("Stored", selectValue(shard.IsServing, formatBytes(shard.Load.StoredBytes), "unknown"))
	p.writef(`<td data-label="Leader">%s</td>`, selectValue(shard.IsServing, shard.Leader, "none"))
}

func (p *pageWriter) writeListedShards() {
	p.writef(`<section id="listed-shards" class="panel"><h2>Unhealthy and busiest shards</h2><table><tr>` + shardHeaderMarkup + "</tr>\n")
	for _, shard := range p.ListedShards {
		p.writef(`<tr id="listed-%s">`, shard.ID)
		p.writeShardLinkCell(shard.ID)
		p.writeShardCells(&shard)
		p.writef(`</tr>`)
	}
	p.writef(`</table>`)
	p.writeIf(p.OmittedUnhealthyCount > 0, `<p class="empty">%s more are unhealthy; see <a href="#all-shards">all shards</a>.</p>`, p.OmittedUnhealthyCount)
	p.writef("</section>\n")
}

func (p *pageWriter) writeAllShards() {
	p.writef(`<section id="all-shards" class="wide panel"><h2>All shards</h2><table><tr>` + shardHeaderMarkup +
		`<th>Other replicas</th><th class="number">Slots</th><th>Ranges</th></tr>`)
	for _, shard := range p.Shards {
		p.writef(`<tr id="shard-%s" tabindex="-1">`, shard.ID)
		p.writeNumberCell("Shard", shard.ID)
		p.writeShardCells(&shard)
		p.writef(`<td data-label="Other replicas" class="text">`)
		for _, replica := range shard.OtherReplicas {
			p.writef(`<span class="badge %s">%s</span> `, replica.Severity, replica.Text)
		}
		p.writef(`</td>`)
		p.writeNumberCell("Slots", shard.SlotCount)
		p.writeSlotsCell("Ranges", shard.Slots)
		p.writef(`</tr>`)
	}
	p.writef("</table>\n</section>\n")
}

func (p *pageWriter) writeBusiestSlots() {
	p.writef(`<section id="busiest-slots" class="panel"><h2>Busiest slots <small>`)
	if len(p.BusiestRanges) == 0 {
		p.writef(`</small></h2>` + emptyMarkup + "</section>\n")
		return
	}
	p.writeIf(p.BusiestRanges[0].IsHot, `for <code>slotkv migrate --slots</code>`)
	p.writeIf(!p.BusiestRanges[0].IsHot, `no slot is hot`)
	p.writef(`</small></h2><table><tr><th>Slots</th><th class="number">Shard</th><th class="number">Ops/s</th><th class="number">Share</th>` +
		`<th class="number">Busiest slot</th><th class="number">Stored</th></tr>`)
	for _, r := range p.BusiestRanges {
		p.writef(`<tr id="busiest-%s-%s"><td><i class="level%s"></i><code>%s</code></td>`, r.Shard, r.Slots.String(), r.Level, r.Slots.String())
		p.writeShardLinkCell(r.Shard)
		p.writeNumberCell("Ops/s", formatRate(r.Rate))
		p.writeNumberCell("Share", fmt.Sprintf("%.2f%%", r.Percent))
		p.writeNumberCell("Busiest slot", formatRate(r.PeakRate))
		p.writeNumberCell("Stored", formatBytes(r.StoredBytes))
		p.writef(`</tr>`)
	}
	p.writef(`</table>`)
	p.writeIf(p.OmittedHotRangeCount > 0, `<p class="empty">%s more ranges are hot; see <code>slotkv top</code>.</p>`, p.OmittedHotRangeCount)
	p.writef("</section>\n")
}

func (p *pageWriter) writeBusiestKeys() {
	p.writef(`<section id="busiest-keys" class="wide panel"><h2>Busiest keys</h2>`)
	if len(p.Keys) == 0 {
		p.writef(emptyMarkup + "</section>\n")
		return
	}
	p.writef(`<table><tr><th>Key</th><th class="number">Slot</th><th class="number">Shard</th><th class="number">Ops/s</th></tr>`)
	for index, key := range p.Keys {
		p.writef(`<tr id="key-%s-%s"><td class="text"><code>%s</code></td>`, index, key.Shard, key.Key)
		p.writeNumberCell("Slot", key.Slot)
		p.writeShardLinkCell(key.Shard)
		p.writeNumberCell("Ops/s", formatRate(key.OperationsPerSecond))
		p.writef(`</tr>`)
	}
	p.writef("</table>\n</section>\n")
}

func (p *pageWriter) beginMigrationRow(idPrefix string, migration *migrationView) {
	p.writef(`<tr id="%s-%s">`, idPrefix, migration.ID)
	p.writeNumberCell("Migration", migration.ID)
	p.writef(`<td data-label="Shards">`)
	p.writeShardLink(migration.Source)
	p.writef(" → ")
	p.writeShardLink(migration.Destination)
	p.writef(`</td>`)
	p.writeSlotsCell("Slots", migration.Slots)
}

func (p *pageWriter) writeRunningMigrations() {
	if len(p.RunningMigrations) == 0 {
		return
	}
	p.writef(`<section id="running-migrations" class="wide panel"><h2>Running migrations</h2><table>
<tr><th class="number">ID</th><th>Shards</th><th>Slots</th><th>Phase</th><th>Snapshot</th><th class="number">Copied</th><th class="number">Rate</th>
<th class="number">Remaining</th><th class="number">Lag</th><th class="number">Writes/s</th><th class="number">Applies/s</th><th class="number">Throttle/s</th><th>Message</th></tr>`)
	for _, migration := range p.RunningMigrations {
		progress := &migration.Progress
		p.beginMigrationRow("running", &migration)
		p.writef(`<td>%s</td><td><progress max="100" value="%s"></progress> %s%%</td>`, migration.State, migration.Percent, migration.Percent)
		p.writeNumberCell("Copied", formatBytes(migration.GetMovedBytes())+" of "+formatBytes(progress.EstimatedBytes))
		p.writeNumberCell("Rate", formatBytes(migration.BytesPerSecond)+"/s")
		p.writeNumberCell("Remaining", selectValue(progress.RemainingSeconds != 0, fmt.Sprintf("%.0f s", progress.RemainingSeconds), "–"))
		p.writeNumberCell("Lag", formatBytes(progress.LagBytes))
		p.writeNumberCell("Writes/s", formatRate(progress.WritesPerSecond))
		p.writeNumberCell("Applies/s", formatRate(progress.AppliesPerSecond))
		p.writeNumberCell("Throttle/s", selectValue(progress.ThrottlePerSecond != 0, formatRate(progress.ThrottlePerSecond), "–"))
		p.writef(`<td class="text">%s</td></tr>`, migration.Message)
	}
	p.writef("</table>\n</section>\n")
}

func (p *pageWriter) writeEndedMigrations() {
	p.writef(`<section id="ended-migrations" class="wide panel"><h2>Ended migrations</h2>`)
	if len(p.EndedMigrations) == 0 {
		p.writef("<p class=\"empty\">%s</p></section>\n", selectValue(p.LacksLeader, "Unknown without a controller leader.", "None."))
		return
	}
	p.writef(`<table><tr><th class="number">ID</th><th>Shards</th><th>Slots</th><th>Outcome</th><th>Ended (UTC)</th><th class="number">Duration</th>
<th class="number">Copied</th><th class="number">Pause</th><th class="number">Slowest request</th><th>Message</th></tr>`)
	for _, migration := range p.EndedMigrations {
		p.beginMigrationRow("ended", &migration)
		p.writef(`<td><span class="badge %s">%s</span></td><td data-label="Ended (UTC)">%s</td>`, migration.Severity, migration.State, formatTime(migration.UpdatedAt))
		p.writeNumberCell("Duration", migration.Duration)
		p.writeNumberCell("Copied", formatBytes(migration.Progress.SnapshotBytes))
		p.writeNumberCell("Pause", formatMicros(migration.Progress.PauseMicros))
		p.writeNumberCell("Slowest request", formatMicros(migration.Progress.SlowestRequestMicros))
		p.writef(`<td class="text">%s</td></tr>`, migration.Message)
	}
	p.writef("</table>\n</section>\n")
}

func (p *pageWriter) writeRouters() {
	routers := p.Status.Routers
	if len(routers) == 0 {
		return
	}
	p.writef(`<section id="routers" class="wide panel"><h2>Routers <small>by errors, then by load</small></h2><table>
<tr><th>Host</th><th>Address</th><th>Zone</th><th>Version</th><th class="number">Connections</th><th class="number">Commands/s</th><th class="number">Errors/s</th></tr>`)
	for _, r := range routers[:min(len(routers), maxListedRows)] {
		p.writef(`<tr><td>%s</td><td>%s%s</td><td>%s</td><td>%s</td>`, r.Host, r.Address, selectValue(r.IsReplaced, " (replaced)", ""), r.Zone, r.Version)
		p.writef(`<td class="number">%s</td><td class="number">%s</td><td class="number">%s</td></tr>`,
			r.ConnectionCount, formatRate(r.CommandsPerSecond), fmt.Sprintf("%.1f", r.ErrorsPerSecond))
	}
	p.writef("</table>\n</section>\n")
}
