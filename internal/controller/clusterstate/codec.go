package clusterstate

import (
	"encoding/json"
	"fmt"
	"reflect"
	"time"

	"github.com/slotkv/slotkv/internal/rpc/api"
)

// FormatVersion is the version of encoded commands and states. It must change whenever the effect
// of a command does, because replicas would otherwise diverge during an upgrade.
const FormatVersion = 1

// maxReceiptCount bounds the requests that a retry can find again.
const maxReceiptCount = 1024

// Command is a change of the state. A command that returns an error has changed nothing.
type Command interface {
	// apply returns the IDs of the migrations, shard or plan that the command created.
	apply(s *State, now time.Time) (createdIDs []uint64, err error)
}

// commandTypes maps the stored name of each command to its type.
var commandTypes = map[string]reflect.Type{
	"initialize":         reflect.TypeFor[Initialize](),
	"register":           reflect.TypeFor[Register](),
	"observe":            reflect.TypeFor[Observe](),
	"forget_node":        reflect.TypeFor[ForgetNode](),
	"add_shard":          reflect.TypeFor[AddShard](),
	"remove_shard":       reflect.TypeFor[RemoveShard](),
	"undrain_shard":      reflect.TypeFor[UndrainShard](),
	"replace_replica":    reflect.TypeFor[ReplaceReplica](),
	"finish_replacement": reflect.TypeFor[FinishReplacement](),
	"retire_controller":  reflect.TypeFor[RetireController](),
	"add_shards":         reflect.TypeFor[AddShards](),
	"set_drains":         reflect.TypeFor[SetDrains](),
	"forget_machines":    reflect.TypeFor[ForgetMachines](),
	"request_balance":    reflect.TypeFor[RequestBalance](),
	"admit":              reflect.TypeFor[Admit](),
	"request_release":    reflect.TypeFor[RequestRelease](),
	"release_plan":       reflect.TypeFor[ReleasePlan](),
	"request_cancel":     reflect.TypeFor[RequestCancel](),
	"finish_migration":   reflect.TypeFor[FinishMigration](),
	"start_plan":         reflect.TypeFor[StartPlan](),
	"start_moves":        reflect.TypeFor[StartMoves](),
	"set_plan_state":     reflect.TypeFor[SetPlanState](),
	"adopt_cluster":      reflect.TypeFor[AdoptCluster](),
	"rebuild":            reflect.TypeFor[Rebuild](),
	"change_catalog":     reflect.TypeFor[ChangeCatalog](),
	"merge_catalog":      reflect.TypeFor[MergeCatalog](),
	"update_settings":    reflect.TypeFor[UpdateSettings](),
}

type envelope struct {
	Format    int             `json:"format"`
	Name      string          `json:"name"`
	Time      time.Time       `json:"time"`
	RequestID string          `json:"request_id,omitempty"`
	Body      json.RawMessage `json:"body"`
}

// receipt remembers a command that succeeded, so that its retry applies nothing.
type receipt struct {
	RequestID  string   `json:"request_id"`
	CreatedIDs []uint64 `json:"created_ids"`
}

// Result is the outcome of a command.
type Result struct {
	CreatedIDs []uint64
	// Err is the reason for refusing the command.
	Err error
	// Update is nil if the map did not change.
	Update *api.MapUpdate
	Events []api.Event
}

// EncodeCommand returns the log entry of a command. Of the entries with the same non-empty
// requestID, only one takes effect.
func EncodeCommand(command Command, requestID string, now time.Time) ([]byte, error) {
	body, err := json.Marshal(command)
	if err != nil {
		return nil, err
	}
	for name, commandType := range commandTypes {
		if commandType == reflect.TypeOf(command) {
			return json.Marshal(envelope{Format: FormatVersion, Name: name, Time: now.UTC(), RequestID: requestID, Body: body})
		}
	}
	return nil, fmt.Errorf("command type %T has no stored name", command)
}

// Apply executes a log entry. An error means that this binary cannot interpret the entry.
func (s *State) Apply(entry []byte) (Result, error) {
	var header envelope
	if err := json.Unmarshal(entry, &header); err != nil {
		return Result{}, fmt.Errorf("decode command: %w", err)
	}
	commandType := commandTypes[header.Name]
	if header.Format != FormatVersion || commandType == nil {
		return Result{}, fmt.Errorf("unsupported command %q of format %d, expected format %d", header.Name, header.Format, FormatVersion)
	}
	command := reflect.New(commandType).Interface().(Command)
	if err := json.Unmarshal(header.Body, command); err != nil {
		return Result{}, fmt.Errorf("decode command %q: %w", header.Name, err)
	}
	if createdIDs, isApplied := s.FindReceipt(header.RequestID); isApplied {
		return Result{CreatedIDs: createdIDs}, nil
	}
	createdIDs, err := command.apply(s, header.Time)
	if err == nil && header.RequestID != "" {
		s.Receipts = keepLast(append(s.Receipts, receipt{header.RequestID, createdIDs}), maxReceiptCount)
	}
	return Result{CreatedIDs: createdIDs, Err: err, Update: s.takeUpdate(), Events: s.takeEvents(header.Time)}, nil
}

// FindReceipt returns what a recent request has created.
func (s *State) FindReceipt(requestID string) (createdIDs []uint64, isApplied bool) {
	if requestID == "" {
		return nil, false
	}
	for _, receipt := range s.Receipts {
		if receipt.RequestID == requestID {
			return receipt.CreatedIDs, true
		}
	}
	return nil, false
}

type encodedState struct {
	Format int `json:"format"`
	*State
	Ownerships []api.Ownership `json:"slots"`
}

// Encode returns the stored form of the state.
func (s *State) Encode() ([]byte, error) {
	return json.Marshal(encodedState{Format: FormatVersion, State: s, Ownerships: s.Slots.ListRanges(nil)})
}

// Decode is the inverse of Encode.
func Decode(data []byte) (*State, error) {
	encoded := encodedState{State: New()}
	if err := json.Unmarshal(data, &encoded); err != nil {
		return nil, fmt.Errorf("decode cluster state: %w", err)
	}
	if encoded.Format != FormatVersion {
		return nil, fmt.Errorf("cluster state has format %d, expected %d", encoded.Format, FormatVersion)
	}
	for _, ownership := range encoded.Ownerships {
		encoded.Slots.Merge(ownership)
	}
	return encoded.State, nil
}
