//go:build !linux

package lineage

import (
	"fmt"
	"os"
)

// Own names this process and its parent.
func Own() []string { return []string{fmt.Sprint(os.Getpid()), fmt.Sprint(os.Getppid())} }
