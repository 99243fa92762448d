// Package test holds the repository to its own rules: imports run one way, no link is broken, every open
// bug has a test, and docs/protocol.md matches the code.
//
// The packages below it test the product from outside. The widest are node, which uses the library
// in virtual time, and system, which runs real daemons.
package test
