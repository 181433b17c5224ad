// Package importexport tests `slotkv import` and `slotkv export` against real servers. Its tests need the
// build tag "extended" and valkey-server 9 on PATH. With -server, they use another server, such as Redis 7.4 or later:
//
//	go test -tags extended ./test/importexport [-server PATH]
package importexport
