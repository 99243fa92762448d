package report

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/tessellate/peersample/lab/check"
)

// Settle reads the whole parts that a host kept in a directory, and writes to out
// what they say of the suspects, for Merge to find.
func Settle(keep, out string, suspects []int) error {
	files, err := os.ReadDir(keep)
	if err != nil {
		return err
	}
	files = slices.DeleteFunc(files, func(f os.DirEntry) bool { return !strings.HasPrefix(f.Name(), check.WholePrefix) })
	if len(files) == 0 {
		return fmt.Errorf("%s holds no sightings; they are there only after host --keep", keep)
	}
	if err := os.MkdirAll(out, 0o755); err != nil {
		return err
	}
	for _, file := range files {
		whole, err := check.ReadPart(filepath.Join(keep, file.Name()))
		if err != nil {
			return err
		}
		small, err := whole.Settle(suspects)
		if err != nil {
			return fmt.Errorf("%s: %w", file.Name(), err)
		}
		label := strings.TrimSuffix(strings.TrimPrefix(file.Name(), check.WholePrefix), ".bin")
		if err := small.WriteFile(filepath.Join(out, fmt.Sprintf("part-%s-settles-%d.bin", label, small.Settles[0]))); err != nil {
			return err
		}
	}
	return nil
}
