package simulation

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

const (
	// erasureEvent is a line of a node's log.
	erasureEvent       = "erased deleted values from the log and the store"
	erasedSecrets      = "the secrets are erased"
	shortErasurePeriod = 10 * time.Second
	secretKeySuffix    = "secret"
)

// erasureChecker stores random values, which no compression changes, and searches the nodes' files for them.
type erasureChecker struct {
	isEnabled bool
	key       string
	secrets   [][]byte
}

// The erasure truncates the log and rewrites tables beside every fault, which the basic checks must not notice.
func init() {
	var checker erasureChecker
	registerFeature(feature{
		name: "erasure", share: 0.2, requiredEvents: []string{erasureEvent},
		profiles: map[string]func(*settings){"erasure": func(s *settings) { s.migrates, checker.isEnabled = true, true }},
		prepareData: func(s *schedule) {
			checker.key = findTag("erased", simulator.Choose(s.groupSlots...)) + secretKeySuffix
			checker.storeSecret(s)
		},
		checkFinalState: checker.checkErasure,
		ownsKey:         func(storedKey string) bool { return storedKey == checker.key },
		mutants: []mutant{
			{"an erasure keeps the log", "erasure", erasedSecrets, []edit{
				{"node/erasure.go", "e.shard.GetReplica().EraseLog(ctx, e.period/erasureGraceDivisor)", "ctx.Err()"},
			}},
			{"an erasure compacts no table", "erasure", erasedSecrets, []edit{
				{"storage/erasure.go", "!s.compactGarbage(ctx, storedBytes, true)", "storedBytes == 0 && false"},
			}},
		},
	})
}

func (c *erasureChecker) storeSecret(s *schedule) {
	if c.isEnabled {
		secret := make([]byte, 32)
		_, _ = rand.Read(secret) // It never fails.
		c.secrets = append(c.secrets, secret)
		s.executeCommand("SET", c.key, string(secret))
	}
}

// checkErasure overwrites the value that has passed through the faults and migrations, and deletes its successor.
func (c *erasureChecker) checkErasure(s *schedule) {
	if !c.isEnabled {
		return
	}
	c.storeSecret(s)
	s.executeCommand("DEL", c.key)
	// A pass takes seconds, which is more than the sixth of shortErasurePeriod that the period's promise assumes.
	s.waitUntil(erasedSecrets, func(context.Context) error {
		time.Sleep(shortErasurePeriod / 5)
		if paths := c.listFilesWithSecrets(s); paths != nil {
			return fmt.Errorf("these files hold one: %v", paths)
		}
		return nil
	})
}

// listFilesWithSecrets omits the directories of damaged data, which only an operator deletes.
func (c *erasureChecker) listFilesWithSecrets(s *schedule) (paths []string) {
	for _, node := range s.nodes {
		err := filepath.WalkDir(node.Name, func(path string, entry fs.DirEntry, err error) error {
			if err == nil && !entry.IsDir() && !strings.Contains(path, ".damaged") {
				var content []byte
				content, err = os.ReadFile(path)
				for _, secret := range c.secrets {
					if bytes.Contains(content, secret) {
						paths = append(paths, path)
					}
				}
			}
			if errors.Is(err, fs.ErrNotExist) {
				return nil
			}
			return err
		})
		if err != nil {
			s.fail("search the files of %s: %v", node.Name, err)
		}
	}
	return paths
}
