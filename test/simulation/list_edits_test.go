package simulation

import (
	"slices"
	"strconv"
	"strings"

	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

// listMarker is an element that clients know, so that they can name a position in a list.
const listMarker = "marker"

func init() {
	editList := func(w *workload) []string {
		key := simulator.Choose(listKeys...)
		return simulator.Choose(
			[]string{"RPUSH", key, w.makeValue(), w.makeValue(), listMarker, w.makeValue(), w.makeValue()},
			[]string{"LINSERT", key, "BEFORE", listMarker, w.makeValue()},
			[]string{"LINSERT", key, "BEFORE", listMarker, w.makeValue()},
			[]string{"LREM", key, "1", listMarker},
		)
	}
	registerFeature(feature{
		name: "list edits", share: 0.2,
		generators: map[string]commandGenerator{"list edit": editList},
		thresholds: map[string]map[string]string{"redis/keyspace": {"minMovedPerSegment": "1", "maxSegmentCount": "6"}},
		modelCommands: map[string]modelCommand{
			"LINSERT": {apply: func(s *groupState, command []string) string {
				elements := s.getList(command[1])
				index := slices.Index(elements, listMarker)
				if index < 0 {
					return strconv.Itoa(-min(len(elements), 1))
				}
				s.setValue(command[1], strings.Join(slices.Insert(elements, index, command[4]), " "))
				return strconv.Itoa(len(elements) + 1)
			}},
			"LREM": {apply: func(s *groupState, command []string) string {
				elements := s.getList(command[1])
				index := slices.Index(elements, listMarker)
				if index < 0 {
					return "0"
				}
				s.setValue(command[1], strings.Join(slices.Delete(elements, index, index+1), " "))
				return "1"
			}},
		},
		profiles: map[string]func(*settings){"list edits": func(s *settings) {
			s.generators, s.flushes = selectGenerators("list edit", "LPOP"), false
		}},
		mutants: []mutant{
			{"a key record omits the segments of its list", "list edits", wrongAnswer, []edit{
				{"redis/keyspace/collection.go", "appendSegments(t.payloadBuffer, c.segments, c.metadata)", "t.payloadBuffer[:8]"},
			}},
		},
	})
}
