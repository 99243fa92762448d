// Package contract tests that a node gives the same answers, and keeps nothing of its callers, however they reach it.
package contract
