package admin

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/slotkv/slotkv/internal/base/catalog"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// maxActionBytes bounds the logged part of a request.
const maxActionBytes = 256

var (
	// actionMethods can change the cluster, and carry no keys or values.
	actionMethods = []string{
		api.AdmitMigrations.Name(), api.CancelMigration.Name(), api.UpdateImportLimit.Name(),
		api.PrepareMigrations.Name(), api.ReleaseMigrations.Name(), api.PreparePlan.Name(), api.ReleasePlan.Name(),
		api.StartPlan.Name(), api.PausePlan.Name(), api.ResumePlan.Name(), api.CancelPlan.Name(), api.UpdateSettings.Name(),
		api.AddShard.Name(), api.RemoveShard.Name(), api.UndrainShard.Name(), api.ReplaceReplica.Name(), api.ForgetNode.Name(),
		api.TransferLeadership.Name(), api.ForceRecovery.Name(), api.RecoverControllers.Name(), api.RunRestoreStep.Name(), api.RestoreTag.Name(),
		api.TrustDisks.Name(), api.ReserveStop.Name(), api.ChangeCatalog.Name(), api.ReplaceController.Name(), api.AddShards.Name(),
		api.DrainMachines.Name(), api.UndrainMachines.Name(), api.ForgetMachines.Name(), api.BalanceReplicas.Name(),
	}
)

// DescribeCommand returns the action of a command that changes the cluster.
func DescribeCommand(args [][]byte) api.OperatorAction {
	return newAction(fmt.Sprintf("%.*q", maxActionBytes, bytes.Join(args, []byte(" "))), "", nil)
}

// DescribeCall returns the action of a call that has ended with err, unless it only reads.
func DescribeCall(method string, request []byte, err error) (action api.OperatorAction, isAction bool) {
	var fields map[string]json.RawMessage
	if !slices.Contains(actionMethods, method) || json.Unmarshal(request, &fields) != nil {
		return action, false
	}
	isQuery := string(fields["is_dry_run"]) == "true" || string(fields["step"]) == `"`+string(api.RestoreStepInspect)+`"` ||
		method == api.UpdateImportLimit.Name() && len(fields) == 1
	if isQuery {
		return action, false
	}
	describeWithout := func(names ...string) string {
		for _, name := range names {
			delete(fields, name)
		}
		arguments, _ := json.Marshal(fields) // The values have just been parsed.
		return method + " " + string(arguments)
	}
	if method == api.ChangeCatalog.Name() {
		fields["value"] = catalog.RedactValue(fields["section"], fields["value"])
	}
	description, operation := describeWithout("request_id", "previous", "timestamp", "puts"), "" // The puts are users' data.
	// ok-to-stop repeats its request while it waits.
	if method == api.RunRestoreStep.Name() || method == api.ReserveStop.Name() {
		operation = describeWithout("shard", "slots", "lease_id")
	} else if method == api.RestoreTag.Name() {
		operation = describeWithout("shard", "key", "lease_id", "checksum") // The tags of one command share their restore ID.
	}
	return newAction(description, operation, err), true
}

func newAction(request, operation string, err error) api.OperatorAction {
	action := api.OperatorAction{
		Request: fmt.Sprintf("%.*s", maxActionBytes, request), Operation: fmt.Sprintf("%.*s", maxActionBytes, operation),
	}
	if err != nil {
		action.Error = err.Error()
	}
	return action
}
