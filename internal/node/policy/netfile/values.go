package netfile

import (
	"fmt"
	"maps"
	"reflect"
	"strings"

	"github.com/pelletier/go-toml/v2"
)

// KeysIn returns the keys of some TOML, in lower case. It refuses one that comes twice in
// different letter case, since case is ignored and one of the two would be lost.
func KeysIn(body []byte) (map[string]bool, error) {
	var values map[string]any
	if err := toml.Unmarshal(body, &values); err != nil {
		return nil, err
	}
	seen := map[string]bool{}
	for key := range values {
		key = strings.ToLower(key)
		if seen[key] {
			return nil, fmt.Errorf("the key %q is given twice", key)
		}
		seen[key] = true
	}
	return seen, nil
}

// values returns every setting by its key, with nil for those that are not given.
func (s *Settings) values() map[string]any {
	values := map[string]any{}
	for key, field := range s.fields() {
		values[key] = given(field.Interface())
	}
	return values
}

// fields returns the field of each key.
func (s *Settings) fields() map[string]reflect.Value {
	fields, all := map[string]reflect.Value{}, reflect.ValueOf(s).Elem()
	for _, field := range reflect.VisibleFields(all.Type()) {
		if !field.Anonymous {
			fields[field.Tag.Get("toml")] = all.FieldByIndex(field.Index)
		}
	}
	return fields
}

// take copies the values of some keys.
func (s *Settings) take(from *Settings, keys []string) {
	own, theirs := s.fields(), from.fields()
	for _, key := range keys {
		own[key].Set(theirs[key])
	}
}

// given returns nil for a value that means the same as none.
func given(value any) any {
	if v := reflect.ValueOf(value); value == nil || v.IsZero() || v.Kind() == reflect.Slice && v.Len() == 0 {
		return nil
	}
	return value
}

// Marshal returns a file, not signed, that gives the settings.
func (s *Settings) Marshal() ([]byte, error) { return toml.Marshal(s.values()) }

// sameValue ignores the difference between the types of number.
func sameValue(a, b any) bool { return fmt.Sprint(given(a)) == fmt.Sprint(given(b)) }

// spell gives a setting as the commands take it.
func spell(key string, value any) string {
	if list, ok := value.([]string); ok || value == nil {
		value = strings.Join(list, ",")
	}
	return fmt.Sprint(key, "=", value)
}

// changesFrom returns the values that differ from those of other settings.
func (s *Settings) changesFrom(other *Settings) map[string]any {
	changes, before := s.values(), other.values()
	maps.DeleteFunc(changes, func(key string, value any) bool { return sameValue(value, before[key]) })
	return changes
}

// checkSays returns an error unless the settings have all these values.
func (s *Settings) checkSays(values map[string]any) error {
	has := s.values()
	for key, asked := range values {
		if !sameValue(has[key], asked) {
			return fmt.Errorf("the edited file would give %s as %v, and not as %v", key, has[key], asked)
		}
	}
	return nil
}
