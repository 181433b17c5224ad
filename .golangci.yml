version: "2"
run:
  build-tags: [extended, failpoints, knownbugs]
linters:
  default: standard
  enable: [depguard, errorlint, misspell, nolintlint, unconvert]
  exclusions:
    presets: [std-error-handling]
  settings:
    # Imports point one way, in the order of docs/design/architecture.md. Each rule denies one part to those before it.
    depguard:
      rules:
        rpc:
          files: ["**/internal/base/**", "!$test", "!**/*test/*"]
          deny: [{pkg: github.com/slotkv/slotkv/internal/rpc}]
        storage:
          files: ["**/internal/{base,rpc}/**", "!$test", "!**/*test/*"]
          deny: [{pkg: github.com/slotkv/slotkv/internal/storage}]
        raft:
          files: ["**/internal/{base,rpc,storage}/**", "!$test", "!**/*test/*"]
          deny: [{pkg: github.com/slotkv/slotkv/internal/raft}]
        redis:
          files: ["**/internal/{base,rpc,storage,raft}/**", "!$test", "!**/*test/*"]
          deny: [{pkg: github.com/slotkv/slotkv/internal/redis}]
        shardclient:
          files: ["**/internal/{base,rpc,storage,raft,redis}/**", "!$test", "!**/*test/*"]
          deny: [{pkg: github.com/slotkv/slotkv/internal/shardclient}]
        shard:
          files: ["**/internal/{base,rpc,storage,raft,redis,shardclient}/**", "!$test", "!**/*test/*"]
          deny: [{pkg: github.com/slotkv/slotkv/internal/shard$}, {pkg: github.com/slotkv/slotkv/internal/shard/}]
        server:
          files: ["**/internal/{base,rpc,storage,raft,redis,shardclient,shard}/**", "!$test", "!**/*test/*"]
          list-mode: lax
          allow: [github.com/slotkv/slotkv/internal/server/clientconn] # The event loop also carries shard streams.
          deny: [{pkg: github.com/slotkv/slotkv/internal/server}]
        migration:
          files: ["**/internal/{base,rpc,storage,raft,redis,shardclient,shard,server}/**", "!$test", "!**/*test/*"]
          deny: [{pkg: github.com/slotkv/slotkv/internal/migration}]
        controller:
          files: ["**/internal/{base,rpc,storage,raft,redis,shardclient,shard,server,migration}/**", "!$test", "!**/*test/*"]
          deny: [{pkg: github.com/slotkv/slotkv/internal/controller}]
        node:
          files: ["**/internal/{base,rpc,storage,raft,redis,shardclient,shard,server,migration,controller}/**", "!$test", "!**/*test/*"]
          deny: [{pkg: github.com/slotkv/slotkv/internal/node}]
        router:
          files: ["**/internal/{base,rpc,storage,raft,redis,shardclient,shard,server,migration,controller,node}/**", "!$test", "!**/*test/*"]
          deny: [{pkg: github.com/slotkv/slotkv/internal/router}]
        operator:
          files: ["**/internal/{base,rpc,storage,raft,redis,shardclient,shard,server,migration,controller,node,router}/**", "!$test", "!**/*test/*"]
          deny: [{pkg: github.com/slotkv/slotkv/internal/operator}]
        tools:
          files: ["**/internal/{base,rpc,storage,raft,redis,shardclient,shard,server,migration,controller,node,router,operator}/**", "!$test", "!**/*test/*"]
          deny: [{pkg: github.com/slotkv/slotkv/internal/tools}]
        cli:
          files: ["**/internal/{base,rpc,storage,raft,redis,shardclient,shard,server,migration,controller,node,router,operator,tools}/**", "!$test", "!**/*test/*"]
          deny: [{pkg: github.com/slotkv/slotkv/internal/cli}]
        stock-clients:
          # The benchmark counts bad operations at a stock client.
          files: ["**/{cmd,internal}/**", "!$test", "!**/*test/*", "!**/bench/stockclient/*"]
          deny: [{pkg: github.com/redis/go-redis}, {pkg: github.com/valkey-io/valkey-go}]
        testutil:
          files: ["**/internal/{base,rpc,storage,raft,redis,shardclient,shard,server,migration,controller,node,router,operator,tools,cli}/**", "!$test", "!**/*test/*"]
          deny: [{pkg: github.com/slotkv/slotkv/internal/testutil}]
formatters:
  enable: [gofmt]
