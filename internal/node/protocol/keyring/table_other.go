//go:build !linux

package keyring

func newTable(*Ring) *table { return new(table) }
