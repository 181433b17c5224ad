// Package importexport tests `slotkv import` and `slotkv export`. Its default tests use a scripted source. Those with
// the build tag "extended" need valkey-server 9 on PATH. With -server, they use another server, such as Redis 7.4 or later:
//
//	go test -tags extended ./test/importexport [-server PATH]
package importexport
