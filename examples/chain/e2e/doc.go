// Package e2e tests the chain from outside, as real processes on 127.X addresses. It needs Linux.
package e2e
