package importer

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/fsutil"
	"github.com/slotkv/slotkv/internal/operator/respclient"
)

// MONITOR slows a busy source, so the pause between two samples doubles while they find nothing.
const (
	scriptSampleDuration = time.Second
	minScriptSamplePause = time.Second
	maxScriptSamplePause = 5 * time.Minute
	// maxScriptCount bounds the digests of a source whose clients generate scripts.
	maxScriptCount = 10_000
	scriptsName    = "scripts.json"
)

// scriptStatus is stored. A script's status only rises.
type scriptStatus int

const (
	// scriptSentWhole has appeared only in EVAL, whose callers need no copy.
	scriptSentWhole scriptStatus = iota + 1
	// scriptMissing is called by its digest, and its body is unknown or was refused.
	scriptMissing
	scriptImported
)

// scriptCollector copies the cached scripts of a live source. Redis 7 and Valkey neither list, save nor
// replicate them, so it learns their digests from the commands that clients send.
type scriptCollector struct {
	source   *source
	router   *bulkRouter
	reporter *reporter
	path     string

	mutex            sync.Mutex
	statusesByDigest map[string]scriptStatus
}

func (c *scriptCollector) loadStatuses() error {
	c.statusesByDigest = map[string]scriptStatus{}
	if err := fsutil.ReadStateFile(c.path, formatVersion, &c.statusesByDigest); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (c *scriptCollector) getStatuses() map[string]scriptStatus {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return maps.Clone(c.statusesByDigest)
}

// raiseStatuses reports whether any status has changed.
func (c *scriptCollector) raiseStatuses(statuses map[string]scriptStatus) (isChanged bool, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for digest, status := range statuses {
		if status > c.statusesByDigest[digest] && (len(c.statusesByDigest) < maxScriptCount || status != scriptSentWhole) {
			c.statusesByDigest[digest], isChanged = status, true
		}
	}
	if !isChanged {
		return false, nil
	}
	return true, fsutil.WriteStateFile(c.path, formatVersion, c.statusesByDigest)
}

// collect samples the primary of f for as long as it has scripts that are not imported. It returns at the end of ctx, or if the source refuses.
func (c *scriptCollector) collect(ctx context.Context, f *follower) error {
	for pause := minScriptSamplePause; ctx.Err() == nil; _ = clock.Sleep(ctx, pause) {
		address := f.getPrimary()
		remainingCount, err := c.countScriptsBelow(ctx, address, scriptImported)
		var statuses map[string]scriptStatus
		if err == nil && remainingCount > 0 {
			statuses, err = c.sampleScripts(ctx, address)
			pause = min(2*pause, maxScriptSamplePause)
		}
		if isChanged, saveErr := c.raiseStatuses(statuses); saveErr != nil {
			return saveErr
		} else if refusal, isRefused := errors.AsType[respclient.ReplyError](err); isRefused && isPermanentRefusal(refusal) {
			c.reporter.reportFinding(Finding{Reason: fmt.Sprintf("scripts are not imported from %s: %.200s", address, refusal)})
			return nil
		} else if isChanged || err != nil {
			pause = minScriptSamplePause
		}
	}
	return nil
}

// findCached returns those of digests that the node at address has.
func (c *scriptCollector) findCached(ctx context.Context, address string, digests []string) (cached []string, err error) {
	if len(digests) == 0 {
		return nil, nil
	}
	args := []any{"SCRIPT", "EXISTS"}
	for _, digest := range digests {
		args = append(args, digest)
	}
	reply, err := c.source.call(ctx, address, args...)
	for index, flag := range reply.Elements[:min(len(reply.Elements), len(digests))] {
		if flag.Integer != 0 {
			cached = append(cached, digests[index])
		}
	}
	return cached, err
}

// countScriptsBelow returns the number of the node's scripts whose status is below minimum, or that have none.
func (c *scriptCollector) countScriptsBelow(ctx context.Context, address string, minimum scriptStatus) (int, error) {
	info, err := c.source.readInfo(ctx, address, "memory")
	count, _ := strconv.Atoi(info["number_of_cached_scripts"])
	if count == 0 {
		return 0, err
	}
	statuses := c.getStatuses()
	maps.DeleteFunc(statuses, func(_ string, status scriptStatus) bool { return status < minimum })
	cached, err := c.findCached(ctx, address, slices.Collect(maps.Keys(statuses)))
	return count - len(cached), err
}

// sampleScripts imports the scripts that the node's clients use during one sample. It returns their statuses, also with an error.
func (c *scriptCollector) sampleScripts(ctx context.Context, address string) (map[string]scriptStatus, error) {
	uses, err := monitorScripts(ctx, &c.source.Pool, address)
	if err != nil {
		return nil, err
	}
	known, statuses := c.getStatuses(), map[string]scriptStatus{}
	cached, err := c.findCached(ctx, address, slices.Collect(maps.Keys(uses)))
	for _, digest := range cached {
		if use := uses[digest]; !use.needsCopy {
			statuses[digest] = scriptSentWhole
		} else if known[digest] != scriptImported {
			statuses[digest] = c.copyScript(ctx, address, digest, use.body)
		}
	}
	return statuses, err
}

// copyScript leaves a failure to a later sample, or to reportGaps.
func (c *scriptCollector) copyScript(ctx context.Context, address, digest string, body []byte) scriptStatus {
	if body == nil {
		// Redis has no such command.
		reply, err := c.source.call(ctx, address, "SCRIPT", "SHOW", digest)
		if body = reply.Bytes; err != nil {
			c.reportMissing(digest)
			return scriptMissing
		}
	}
	if err := c.router.loadScript(ctx, body); err != nil {
		if ctx.Err() == nil {
			c.reporter.reportFinding(Finding{Key: digest, Reason: err.Error()})
		}
		return scriptMissing
	}
	return scriptImported
}

func (c *scriptCollector) reportMissing(digest string) {
	c.reporter.reportFinding(Finding{Key: digest, Reason: "script that is in use and not imported; run SCRIPT LOAD on every shard unless its clients do so after NOSCRIPT"})
}

// reportGaps reports the scripts in use that a destination shard lacks, and the number of those that no sample has shown.
func (c *scriptCollector) reportGaps(ctx context.Context, followers []*follower) error {
	for digest, status := range c.getStatuses() {
		if status == scriptSentWhole {
			continue
		}
		replies, err := c.router.doOnEachShard(ctx, "SCRIPT", "EXISTS", digest)
		if err != nil {
			return err
		}
		for _, reply := range replies {
			if reply.Elements[0].Integer == 0 {
				c.reportMissing(digest)
			}
		}
	}
	for _, f := range followers {
		if count, err := c.countScriptsBelow(ctx, f.getPrimary(), scriptSentWhole); err != nil {
			c.reporter.reportFinding(Finding{Reason: fmt.Sprintf("the cached scripts of %s cannot be checked: %v", f.getPrimary(), err)})
		} else if count > 0 {
			c.reporter.reportFinding(Finding{Reason: fmt.Sprintf(
				"%d cached scripts of %s were not seen in use and are not imported; their clients get NOSCRIPT", count, f.getPrimary())})
		}
	}
	return nil
}
