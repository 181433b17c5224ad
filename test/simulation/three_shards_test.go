package simulation

// With a third shard, a slot can move on while its previous owner still redirects to the shard in between.
func init() {
	registerFeature(feature{
		name: "three shards", share: 0.2,
		configure: func(s *settings) { s.shardCount = 3 },
		profiles:  map[string]func(*settings){"three shards": func(s *settings) { s.migrates = true }},
	})
}
