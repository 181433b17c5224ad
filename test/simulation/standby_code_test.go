package simulation

import (
	"crypto/sha1"
	"fmt"
	"time"

	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

const (
	wrongStandbyCode = "the code of the promoted cluster"
	maxCodeLoadCount = 30
	// cutMargin exceeds the lead of a commit timestamp over the time.
	cutMargin = 5 * time.Millisecond
)

// codeLoad is one FUNCTION LOAD or SCRIPT LOAD on the primary.
type codeLoad struct {
	isFunction bool
	// name is the function's name, or the script's digest.
	name string
	// confirmedAt is zero after an error.
	sentAt, confirmedAt time.Time
}

// loadCode loads functions and scripts on the first cluster until isDone.
func (o *standbyOperator) loadCode(isDone func() bool) {
	c := newClient(o.cluster, 0)
	for count := 0; o.loadsCode && count < maxCodeLoadCount && !isDone(); count++ {
		load := &codeLoad{isFunction: simulator.WithProbability(0.5), name: fmt.Sprint("copied", len(o.codeLoads)), sentAt: time.Now()}
		words := []string{"FUNCTION", "LOAD", fmt.Sprintf("#!lua name=%s\nredis.register_function('%[1]s', function() return 1 end)", load.name)}
		if !load.isFunction {
			words = []string{"SCRIPT", "LOAD", "return 1 -- " + load.name}
			load.name = fmt.Sprintf("%x", sha1.Sum([]byte(words[2])))
		}
		o.codeLoads = append(o.codeLoads, load)
		if c.exchangeOnSlot(simulator.Choose(dataSlots...), words).Kind == resp.KindBulk {
			load.confirmedAt = time.Now()
		}
		time.Sleep(simulator.ChooseDuration(50*time.Millisecond, 500*time.Millisecond))
	}
}

// checkCode requires each load that was confirmed before its cut, and no function that was sent after it. A script is stored ahead of the cut.
func (o *standbyOperator) checkCode(promoted *admin.Client, functionCut, scriptCut time.Time) {
	for _, load := range o.codeLoads {
		id := simulator.Choose(dataSlots...)
		exists, cut := false, scriptCut
		if load.isFunction {
			cut = functionCut
			exists = len(o.executeOnClusterSlot(promoted, id, "FUNCTION", "LIST", "LIBRARYNAME", load.name).Elements) > 0
		} else {
			exists = o.executeOnClusterSlot(promoted, id, "SCRIPT", "EXISTS", load.name).Elements[0].Integer == 1
		}
		isRequired := !load.confirmedAt.IsZero() && load.confirmedAt.Add(cutMargin).Before(cut)
		if isRequired && !exists || exists && load.isFunction && load.sentAt.After(cut.Add(cutMargin)) {
			o.fail("%s is wrong: exists is %t for %s, sent %s and confirmed %s before the cut", wrongStandbyCode, exists, load.name, cut.Sub(load.sentAt), cut.Sub(load.confirmedAt))
		}
	}
}
