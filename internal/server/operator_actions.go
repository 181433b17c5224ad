package server

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// maxActionBytes bounds the logged part of a request.
const maxActionBytes = 256

var (
	// actionCommands change the cluster without a method of package api.
	actionCommands = append([]string{"client|kill", "slowlog|reset"}, operatorCommands...)
	// actionMethods can change the cluster, and carry no keys or values.
	actionMethods = []string{
		api.AdmitMigrations.Name(), api.CancelMigration.Name(), api.UpdateImportLimit.Name(),
		api.StartPlan.Name(), api.PausePlan.Name(), api.ResumePlan.Name(), api.CancelPlan.Name(), api.UpdateSettings.Name(),
		api.AddShard.Name(), api.RemoveShard.Name(), api.UndrainShard.Name(), api.ReplaceReplica.Name(), api.ForgetNode.Name(),
		api.TransferLeadership.Name(), api.ForceRecovery.Name(), api.RecoverControllers.Name(), api.RunRestoreStep.Name(), api.RestoreTag.Name(),
		api.TrustDisks.Name(), api.ReserveStop.Name(), api.ChangeCatalog.Name(),
	}
)

// addActionRecording makes one of actionCommands report itself before it runs, so without its outcome.
// Those without a handler are shard-wide, and so never part of a transaction.
func addActionRecording(row *command.Command, handle handler) handler {
	if !slices.Contains(actionCommands, row.FullName) {
		return handle
	}
	return func(c *client, args [][]byte) error {
		c.recordAction(fmt.Sprintf("%.*q", maxActionBytes, bytes.Join(args, []byte(" "))), "", nil)
		if handle != nil {
			return handle(c, args)
		}
		c.executeCommand(row, args)
		return nil
	}
}

// recordMethodAction reports a call, unless it only reads.
func (c *client) recordMethodAction(method string, request []byte, err error) {
	var fields map[string]json.RawMessage
	if !slices.Contains(actionMethods, method) || json.Unmarshal(request, &fields) != nil {
		return
	}
	isQuery := string(fields["is_dry_run"]) == "true" || string(fields["step"]) == `"`+string(api.RestoreStepInspect)+`"` ||
		method == api.UpdateImportLimit.Name() && len(fields) == 1
	if isQuery {
		return
	}
	describeWithout := func(names ...string) string {
		for _, name := range names {
			delete(fields, name)
		}
		arguments, _ := json.Marshal(fields) // The values have just been parsed.
		return method + " " + string(arguments)
	}
	description, operation := describeWithout("request_id", "previous", "puts"), "" // The puts are users' data.
	// ok-to-stop repeats its request while it waits.
	if method == api.RunRestoreStep.Name() || method == api.ReserveStop.Name() {
		operation = describeWithout("shard", "slots", "lease_id")
	}
	c.recordAction(description, operation, err)
}

func (c *client) recordAction(request, operation string, err error) {
	action := api.OperatorAction{
		User: c.profile.user.get(), ClientAddress: c.socket.RemoteAddr().String(),
		Request: fmt.Sprintf("%.*s", maxActionBytes, request), Operation: fmt.Sprintf("%.*s", maxActionBytes, operation),
	}
	if err != nil {
		action.Error = err.Error()
	}
	if record := c.server.config.OnOperatorAction; record != nil {
		record(action)
	}
}
