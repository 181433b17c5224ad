package storage

import "github.com/slotkv/slotkv/internal/storage/effects"

// These aliases serve the call sites that do not import package effects yet.
type (
	Effects        = effects.Effects
	EffectsBuilder = effects.Builder
	Operation      = effects.Operation
	OperationKind  = effects.OperationKind
	Group          = effects.Group
)

const (
	OperationPut         = effects.OperationPut
	OperationDelete      = effects.OperationDelete
	OperationDeleteRange = effects.OperationDeleteRange
)

var (
	AppendPut         = effects.AppendPut
	AppendDelete      = effects.AppendDelete
	AppendDeleteRange = effects.AppendDeleteRange
	Coalesce          = effects.Coalesce
	NewChunkWriter    = effects.NewChunkWriter
	NewChunkReader    = effects.NewChunkReader
)
