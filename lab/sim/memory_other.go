//go:build !linux

package sim

import "errors"

func machineMemory() (int64, error) {
	return 0, errors.New("it is known only on Linux; give a limit")
}

func residentMemory() int64 { return 0 }

func preferHugePages(int64) {}
