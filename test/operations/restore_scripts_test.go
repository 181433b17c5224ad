package operations

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/operator/backup"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

func TestRepeatedRestoreLoadsTheScripts(t *testing.T) {
	t.Parallel()
	c, bucket, ctx := clustertest.Start(t, clustertest.Options{}), startMockS3(t), t.Context()
	client := c.NewClient()
	scriptHash, err := client.ScriptLoad(ctx, "return 42").Result()
	require.NoError(t, err)
	options := backup.Options{Directory: "s3://bucket/backup", S3: bucket.options, ReplacesKeys: true}
	_, err = backup.Create(ctx, c.Admin, options)
	require.NoError(t, err)
	require.NoError(t, client.ScriptFlush(ctx).Err())

	// The scripts are the first part of their shard.
	denyScripts := func(w http.ResponseWriter, r *http.Request) bool {
		isDenied := strings.HasSuffix(r.URL.Path, "-0001-0000.pack")
		if isDenied {
			writeS3Error(w, http.StatusForbidden, "AccessDenied")
		}
		return isDenied
	}
	options.Slots = slot.NewSet(0)
	failing := options
	failing.StallTimeout, failing.OnProgress = 10*time.Second, func(progress backup.Progress) {
		if progress.Phase == string(api.RestoreStepClear) {
			bucket.interceptor.Store(&denyScripts)
		}
	}
	_, err = backup.Restore(ctx, c.Admin, failing)
	require.ErrorContains(t, err, "repeat the restore with --replace")

	bucket.interceptor.Store(nil)
	_, err = backup.Restore(ctx, c.Admin, options)
	require.NoError(t, err)
	require.NoError(t, client.EvalSha(ctx, scriptHash, []string{slot.MakeKey(0, "")}).Err())
}
