package api

import (
	"github.com/slotkv/slotkv/internal/base/clusterversion"
	"github.com/slotkv/slotkv/internal/base/objectstore"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/transport"
)

// BackupPart is a unit of a backup. It holds whole slots, or the scripts of a shard.
type BackupPart struct {
	// Name is the file of its index, or in format version 1 of its records. SHA256 is that file's hash.
	Name   string   `json:"name"`
	SHA256 string   `json:"sha256"`
	Slots  slot.Set `json:"slots"`
	// Shard and Index name the log position at which the part was read.
	Shard    ShardID `json:"shard"`
	Index    uint64  `json:"index"`
	KeyCount int64   `json:"key_count"`
	// RecordBytes is the size of its records, and FileBytes their compressed size.
	RecordBytes int64 `json:"record_bytes"`
	FileBytes   int64 `json:"file_bytes"`
	// WrittenBytes is the size of its own files. The other records are in the backups of Dependencies.
	WrittenBytes int64    `json:"written_bytes,omitempty"`
	Dependencies []string `json:"dependencies,omitempty"`
	// Replay is set for a part of an archive at some time, which has no files of its own.
	Replay *Replay `json:"replay,omitempty"`
}

// BackupLocation tells a node where a backup is. It holds credentials, so no request with it is logged.
type BackupLocation struct {
	objectstore.Location
	// ID is the expected content of the backup's ID file.
	ID string `json:"id"`
	// IsArchive marks the location of a change log.
	IsArchive bool `json:"is_archive,omitempty"`
}

// BackupBase is the earlier backup whose chunks are not copied again. It has the same parent directory.
type BackupBase struct {
	Name string `json:"name"`
	// IsTrusted checks only the length of the reused files, not their contents.
	IsTrusted bool `json:"is_trusted,omitempty"`
	// Parts includes those that hold the slots or the scripts to write.
	Parts []BackupPart `json:"parts"`
}

// WriteBackupRequest writes the scripts and Slots of a pinned state.
type WriteBackupRequest struct {
	SnapshotID
	Slots      slot.Set   `json:"slots"`
	NamePrefix string     `json:"name_prefix"`
	Base       BackupBase `json:"base,omitzero"`
	// SupportedVersion is that of the command, which writes the manifest.
	SupportedVersion clusterversion.Version `json:"supported_version,omitempty"`
}

// ReadBackupRequest selects Slots of one part.
type ReadBackupRequest struct {
	Part  BackupPart `json:"part"`
	Slots slot.Set   `json:"slots"`
}

// LoadBackupRequest makes the leader of Shard write a selection to slots that the restore has cleared.
type LoadBackupRequest struct {
	ReadBackupRequest
	Shard     ShardID `json:"shard"`
	RestoreID uint64  `json:"restore_id"`
	// IsPaced protects the clients of the shard's other slots.
	IsPaced bool `json:"is_paced,omitempty"`
}

// CollectTagsRequest reads hash tags from a part. The job needs a location, and returns each tag as a put whose name is its index.
type CollectTagsRequest struct {
	Part    BackupPart `json:"part"`
	TagKeys [][]byte   `json:"tag_keys"`
}

// BackupJobRequest has exactly one of Write, Check, Load and Tags.
type BackupJobRequest struct {
	// Location is nil if the caller relays the job's ObjectOperations.
	Location *BackupLocation     `json:"location,omitempty"`
	Write    *WriteBackupRequest `json:"write,omitempty"`
	Check    *ReadBackupRequest  `json:"check,omitempty"`
	Load     *LoadBackupRequest  `json:"load,omitempty"`
	Tags     *CollectTagsRequest `json:"tags,omitempty"`
}

// ObjectOperation is a call of objectstore.Store.
type ObjectOperation struct {
	Name  string `json:"name"`
	IsPut bool   `json:"is_put,omitempty"`
	// Offset and Length belong to a read, and Checksum is the XXH3 hash of the data of a put.
	Offset   int64  `json:"offset,omitempty"`
	Length   int64  `json:"length,omitempty"`
	Checksum uint64 `json:"checksum,omitempty"`
}

// ObjectResult answers an ObjectOperation.
type ObjectResult struct {
	Data  []byte `json:"data,omitempty"`
	Error string `json:"error,omitempty"`
}

// BackupJobPoll must not be repeated. A node cancels a job that is not polled for a minute.
type BackupJobPoll struct {
	JobID string `json:"job_id"`
	// Result answers the Operation of the previous status.
	Result *ObjectResult `json:"result,omitempty"`
}

// SlotTotals describes the records of one slot of a backup.
type SlotTotals struct {
	KeyCount    int64 `json:"key_count"`
	RecordBytes int64 `json:"record_bytes"`
	// StoredBytes estimates their size in a store.
	StoredBytes int64 `json:"stored_bytes"`
}

// BackupJobStatus is what a job has done since the previous poll.
type BackupJobStatus struct {
	RecordBytes int64 `json:"record_bytes,omitempty"`
	// ReadBytes counts what the job has read from an archive.
	ReadBytes int64 `json:"read_bytes,omitempty"`
	// Parts belongs to a write, Totals to a check, and Restore to a load.
	Parts   []BackupPart           `json:"parts,omitempty"`
	Totals  map[slot.ID]SlotTotals `json:"totals,omitempty"`
	Restore RestoreResponse        `json:"restore,omitzero"`

	Operation *ObjectOperation `json:"operation,omitempty"`
	PutData   []byte           `json:"put_data,omitempty"`

	IsDone bool   `json:"is_done,omitempty"`
	Error  string `json:"error,omitempty"`
	// IsPermanent marks an Error that another replica would report too.
	IsPermanent bool `json:"is_permanent,omitempty"`
	// IsShardFailure means that Error concerns the leadership or the slots of the shard, and not the backup.
	IsShardFailure bool `json:"is_shard_failure,omitempty"`
}

// GetAttachment implements transport.AttachmentHolder.
func (s *BackupJobStatus) GetAttachment() *[]byte { return &s.PutData }

// The methods of a node that move data to and from a backup. A job is named by the result of StartBackupJob.
const (
	// ProbeBackup returns why the node cannot read the backup by itself, or "".
	ProbeBackup     = transport.Method[BackupLocation, string]("backup.probe")
	StartBackupJob  = transport.Method[BackupJobRequest, string]("backup.start_job")
	PollBackupJob   = transport.Method[BackupJobPoll, BackupJobStatus]("backup.poll_job")
	CancelBackupJob = transport.Method[string, Empty]("backup.cancel_job")
)
