package testbed

import (
	"fmt"
	"os"
	"reflect"
	"unsafe"

	"golang.org/x/sys/unix"
)

// newMemory returns a file of that size that lives in memory only, and goes
// away with the last process that holds it.
func newMemory(name string, size int) (*os.File, error) {
	fd, err := unix.MemfdCreate(name, unix.MFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("shared memory: %w", err)
	}
	file := os.NewFile(uintptr(fd), name)
	return file, file.Truncate(int64(size))
}

// mapMemory shares a file's values of type T, which must hold no pointer, with
// every other process that maps it. It maps only count values from first on,
// so that the others never count towards this process's size.
func mapMemory[T any](file *os.File, first, count int) ([]T, error) {
	from := first * sizeOf[T]()
	slack := from % os.Getpagesize()
	memory, err := unix.Mmap(int(file.Fd()), int64(from-slack), slack+count*sizeOf[T](), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("map %s: %w", file.Name(), err)
	}
	values, _ := carve[T](memory[slack:], count)
	return values, nil
}

// carve views the start of memory as count values.
func carve[T any](memory []byte, count int) (values []T, rest []byte) {
	return unsafe.Slice((*T)(unsafe.Pointer(&memory[0])), count), memory[count*sizeOf[T]():]
}

// unmapMemory undoes a mapMemory that began at the first value.
func unmapMemory[T any](values []T) {
	if len(values) > 0 {
		_ = unix.Munmap(unsafe.Slice((*byte)(unsafe.Pointer(&values[0])), len(values)*sizeOf[T]())) // fails only for a wrong range
	}
}

func sizeOf[T any]() int { return int(reflect.TypeFor[T]().Size()) }
