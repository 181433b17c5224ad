// Package commitgroup holds the requests that wait for a commit, and answers those of one commit together.
package commitgroup

import (
	"sync"
	"sync/atomic"

	"github.com/slotkv/slotkv/internal/shard"
)

// maxInlineCount replies are sent by the goroutine that has learned their outcome. More would delay the next commit.
const maxInlineCount = 48

// Groups is safe for concurrent use once Answer is set.
type Groups[Request any] struct {
	// Answer must not block.
	Answer       func([]Request)
	waitingCount atomic.Int32

	mutex    sync.Mutex
	byCommit map[shard.Commit]*[]Request
}

// Add passes request to Answer once commit is resolved. The caller flushes the commit.
func (g *Groups[Request]) Add(commit shard.Commit, request Request) {
	g.waitingCount.Add(1)
	g.mutex.Lock()
	if group := g.byCommit[commit]; group != nil {
		*group = append(*group, request)
		g.mutex.Unlock()
		return
	}
	if g.byCommit == nil {
		g.byCommit = map[shard.Commit]*[]Request{}
	}
	g.byCommit[commit] = new(append(make([]Request, 0, maxInlineCount/3), request))
	g.mutex.Unlock()
	commit.AfterResolution(func() { g.answerGroup(commit) })
}

func (g *Groups[Request]) answerGroup(commit shard.Commit) {
	g.mutex.Lock()
	requests := *g.byCommit[commit]
	delete(g.byCommit, commit)
	g.mutex.Unlock()
	if g.waitingCount.Add(-int32(len(requests))); len(requests) <= maxInlineCount {
		g.Answer(requests)
	} else {
		go g.Answer(requests)
	}
}

// CountWaiting returns the number of requests whose commit is not resolved.
func (g *Groups[Request]) CountWaiting() int32 { return g.waitingCount.Load() }
