//go:build linux

package system

import (
	"fmt"
	"go/importer"
	"go/token"
	"go/types"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tessellate/peersample/test/system/internal/rig"
)

// exported has the shape of each name that a program can use, such as Floors.All. It goes by what
// the program writes, since tools that go by a type's identity do not look behind an alias of an internal type.
type exported map[string]string

func exportedBy(t *testing.T, dir string) exported {
	list := exec.Command("go", "list", "-C", dir, "-trimpath", "-buildvcs=false", "-export", "-f", "{{.ImportPath}} {{.Export}}")
	list.Stderr = t.Output()
	out, err := list.Output()
	rig.Must(t, err)
	path, compiled, _ := strings.Cut(strings.TrimSpace(string(out)), " ")
	pkg, err := importer.ForCompiler(token.NewFileSet(), "gc", func(string) (io.ReadCloser, error) { return os.Open(compiled) }).Import(path)
	rig.Must(t, err)
	names := exported{}
	for _, name := range pkg.Scope().Names() {
		if object := pkg.Scope().Lookup(name); object.Exported() {
			names[name] = shape(object.Type())
			if _, isType := object.(*types.TypeName); isType {
				names.addMembers(name, object.Type())
			}
		}
	}
	return names
}

func (e exported) addMembers(name string, of types.Type) {
	for _, receiver := range []types.Type{of, types.NewPointer(of)} {
		for method := range types.NewMethodSet(receiver).Methods() {
			if method.Obj().Exported() {
				e[name+"."+method.Obj().Name()] = shape(method.Type())
			}
		}
	}
	if fields, ok := of.Underlying().(*types.Struct); ok {
		for field := range fields.Fields() {
			if field.Exported() {
				e[name+"."+field.Name()] = shape(field.Type())
			}
			if field.Embedded() {
				e.addMembers(name, field.Type())
			}
		}
	}
}

// shape describes a type without its name, which may be internal.
func shape(of types.Type) string {
	switch u := of.Underlying().(type) {
	case *types.Basic:
		return types.Typ[u.Kind()].Name()
	case *types.Signature:
		return "func" + shape(u.Params()) + shape(u.Results())
	case *types.Tuple:
		var parts []string
		for part := range u.Variables() {
			parts = append(parts, shape(part.Type()))
		}
		return fmt.Sprint(parts)
	case interface{ Elem() types.Type }:
		return fmt.Sprintf("%T(%s)", u, shape(u.Elem()))
	default:
		return fmt.Sprintf("%T", u)
	}
}

func TestEveryReleasedGoNameStaysOrIsInTheChangelog(t *testing.T) {
	if testing.Short() {
		t.Skip("it compiles every release")
	}
	changelog, err := os.ReadFile("../../CHANGELOG.md")
	rig.Must(t, err)
	for _, dir := range []string{".", "client", "server", "libp2p/poller", "libp2p/gossip"} {
		present := exportedBy(t, filepath.Join("../..", dir))
		for _, release := range rig.Releases {
			old := filepath.Join(rig.Source(t, release), dir)
			if _, err := os.Stat(old); err != nil {
				continue // the package came later
			}
			since, _, _ := strings.Cut(string(changelog), "("+release+")\n")
			for name, was := range exportedBy(t, old) {
				if owner, _, isMember := strings.Cut(name, "."); isMember && present[owner] == "" {
					continue // the type's own step covers it
				}
				if is := present[name]; is != was && !strings.Contains(since, "`"+name+"`") {
					t.Errorf("in %s, %s was %s at %s, and is now %q: restore it, or give `%[2]s` an upgrade step", dir, name, was, release, is)
				}
			}
		}
	}
}
