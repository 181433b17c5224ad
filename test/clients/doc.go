// Package clients tests stock Redis Cluster clients, with their default options,
// through migrations, a failover and an overload. The tests of Node.js and Valkey programs
// need the build tag extended.
package clients
