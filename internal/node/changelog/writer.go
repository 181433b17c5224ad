package changelog

import (
	"context"
	"path"

	"github.com/slotkv/slotkv/internal/base/catalog"
	"github.com/slotkv/slotkv/internal/base/clusterversion"
	"github.com/slotkv/slotkv/internal/base/hlc"
	"github.com/slotkv/slotkv/internal/base/objectstore"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// Each object states a fact about a committed log. So writers need no lock, and a write may be late or repeated.

// head states that a span has no change in (Start, End]. An idle shard overwrites it instead of adding objects.
type head struct {
	Start hlc.Timestamp `json:"start"`
	End   hlc.Timestamp `json:"end"`
	// MarkerNames are the shard's inexact markers at End.
	MarkerNames []string `json:"inexact_markers,omitempty"`
}

func (h head) skipIdleTime(timestamp hlc.Timestamp) hlc.Timestamp {
	if h.Start <= timestamp {
		return max(timestamp, h.End)
	}
	return timestamp
}

// Base is the state of some slots at one entry of their shard's log.
type Base struct {
	Shard     api.ShardID   `json:"shard"`
	Timeline  hlc.Timestamp `json:"timeline"`
	Timestamp hlc.Timestamp `json:"timestamp"`
	Slots     slot.Set      `json:"slots"`
	// FileCount lets one listing show that a file is missing. It is 0 in a base of release 0.5.0.
	FileCount int `json:"file_count"`
}

// BaseManifest lists the parts of a base, which have the format of a backup's.
type BaseManifest struct {
	ClusterVersion clusterversion.Version `json:"cluster_version"`
	Catalog        catalog.Catalog        `json:"catalog,omitempty"`
	Parts          []api.BackupPart       `json:"parts"`
}

// GetDirectory returns the directory of the base's parts, relative to the archive.
func (b *Base) GetDirectory() string {
	return path.Join(baseDirectory, formatName(b.Timestamp, b.Shard))
}

// CompleteBase follows the last part of base, and makes it visible.
func CompleteBase(ctx context.Context, root objectstore.Root, base *Base, manifest *BaseManifest) error {
	err := writeRecord(ctx, root, path.Join(base.GetDirectory(), manifestName), manifest)
	if err == nil {
		base.FileCount, err = countBaseFiles(ctx, root.OpenSubdirectory(base.GetDirectory()))
	}
	if err != nil {
		return err
	}
	return writeRecord(ctx, root, base.GetDirectory()+recordSuffix, base)
}

// StartSpan precedes the first segment of span.
func StartSpan(ctx context.Context, store objectstore.Store, span *api.Span) error {
	return writeRecord(ctx, store, formatSpanPath(span.SpanID), span)
}

// WriteSegment stores the entries that builder holds. If endsSpan, the last of them starts the next span.
// It returns the start of the next segment, and the size of the new object.
func WriteSegment(
	ctx context.Context, store objectstore.Store, id api.SpanID, builder *SegmentBuilder, endsSpan bool,
) (nextStart hlc.Timestamp, byteCount int, _ error) {
	segment := builder.segment
	if builder.GetSize() == 0 && !endsSpan {
		return segment.Start, 0, writeRecord(ctx, store, path.Join(formatLogPath(id), headName), head{segment.Start, segment.End, builder.markerNames})
	}
	encoded := builder.encodeSegment()
	err := store.Put(ctx, formatSegmentPath(id, segment), encoded)
	if err != nil {
		builder.encoded = nil // An abandoned write may still read it.
	} else if endsSpan {
		err = store.Put(ctx, formatEndMarkerPath(id, segment.End), nil)
	}
	return segment.End, len(encoded), err
}
