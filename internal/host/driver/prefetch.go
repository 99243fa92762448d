package driver

import (
	"os"
	"reflect"
	"strconv"
	"strings"
)

// A trial: fetch what a step will need, all at once, as it wakes.
func prefetch(lines []uintptr)

var fetchData, fetchCode = os.Getenv("FETCH_DATA") != "", codeLines(os.Getenv("FETCH_CODE"))

// codeLines reads the addresses that a profile of this very program has found.
func codeLines(path string) (lines []uintptr) {
	text, _ := os.ReadFile(path)
	for _, word := range strings.Fields(string(text)) {
		at, _ := strconv.ParseUint(word, 16, 64)
		lines = append(lines, uintptr(at))
	}
	return lines
}

var hot = map[string]bool{"driver.loop": true, "driver.Driver": true, "driver.polls": true, "poll.Core": true, "udp.Socket": true, "seal.Responder": true, "seal.Caller": true, "poll.Poll": true}

// dataLines lists the hot structs, and the starts of all that they point to.
func (l *loop) dataLines() (lines []uintptr) {
	seen := map[uintptr]bool{}
	add := func(at, size uintptr) {
		for line := at &^ 63; at != 0 && line < at+size; line += 64 {
			if !seen[line] {
				seen[line], lines = true, append(lines, line)
			}
		}
	}
	visited := map[uintptr]bool{}
	var walk func(v reflect.Value)
	walk = func(v reflect.Value) {
		switch v.Kind() {
		case reflect.Interface:
			walk(v.Elem())
		case reflect.Struct:
			for i := range v.NumField() {
				walk(v.Field(i))
			}
		case reflect.Slice:
			add(v.Pointer(), min(uintptr(v.Cap())*v.Type().Elem().Size(), 256))
			if v.Type().Elem().Kind() == reflect.Pointer {
				for i := range v.Len() {
					walk(v.Index(i))
				}
			}
			if v.Type().Elem().Size() == 1 && v.Cap() > 30000 {
				for i := range uintptr(10) {
					add(v.Pointer()+1201*i, 80)
				}
			}
		case reflect.Pointer:
			if t := v.Type().Elem(); v.IsNil() || visited[v.Pointer()] {
			} else if visited[v.Pointer()] = true; hot[t.String()] {
				add(v.Pointer(), t.Size())
				walk(v.Elem())
			} else {
				add(v.Pointer(), 64)
			}
		}
	}
	walk(reflect.ValueOf(l))
	return lines
}
