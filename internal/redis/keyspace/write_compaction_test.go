package keyspace

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/storage/storagetest"
)

// With a pass over all writes for each check, this test would run for hours.
func TestSizeCheckAfterEachWriteIsLinearAndBoundsTheBuffer(t *testing.T) {
	transaction := &Transaction{Txn: storagetest.Begin(storagetest.NewStore(t), 0)}
	defer transaction.Txn.End()
	transaction.Txn.Put([]byte("kept"), []byte("old"))
	transaction.Txn.Put([]byte("kept"), []byte("before the savepoint"))
	savepoint := transaction.CreateSavepoint()
	transaction.Txn.Put([]byte("kept"), []byte("after the savepoint"))
	page, largestBytes := make([]byte, 500), 0
	for index := range uint32(300_000) {
		transaction.Txn.Put(binary.BigEndian.AppendUint32(nil, index%1000), page)
		require.NoError(t, transaction.CheckEffectSize())
		largestBytes = max(largestBytes, len(transaction.Txn.GetEffects()))
	}
	require.LessOrEqual(t, largestBytes, MaxEffectBytes*3/2)
	transaction.RollbackTo(savepoint)
	value, _ := transaction.Txn.Get([]byte("kept"))
	require.Equal(t, "before the savepoint", string(value))
}
