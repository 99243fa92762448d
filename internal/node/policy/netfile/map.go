package netfile

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"strings"

	"github.com/tessellate/peersample/internal/node/policy/asmap"
)

// NoMap is the ASMapSHA256 of a network that has chosen to do without an AS map.
const NoMap = "none"

// checkMapKey refuses a value that no map could meet.
func (s *Settings) checkMapKey() error {
	if strings.EqualFold(s.ASMapSHA256, NoMap) {
		if s.ASMap != "" {
			return fmt.Errorf("asmap is set, but asmap-sha256 is %q: the network has chosen to do without an AS map", NoMap)
		}
		return nil
	}
	if sum, err := hex.DecodeString(s.ASMapSHA256); err != nil || len(sum) != 0 && len(sum) != sha256.Size {
		return fmt.Errorf("asmap-sha256 %q: must be the %d digits that sha256sum prints for the AS map, or %q", s.ASMapSHA256, 2*sha256.Size, NoMap)
	}
	return nil
}

// CheckMapChoice refuses a public network's first file if it neither names an AS map nor says that there is none.
// Later files pass, since networks that began before the choice existed must still be able to publish.
func (s *Settings) CheckMapChoice() error {
	if s.Serial > 1 || s.Private || s.ASMapSHA256 != "" {
		return nil
	}
	return errors.New(`a public network's first file must choose an AS map: give asmap and its hash as asmap-sha256, or else asmap-sha256 = "none", ` +
		"which lets whoever rents in many ranges of one cloud take a share of the samples for each")
}

// CheckMap refuses any map but the one that an ASMapSHA256 names, unless that is empty. Nil is no map.
// A node with another would count the floor in another unit, and whoever writes a map decides who counts.
func CheckMap(named string, m *asmap.Map) error {
	switch named = strings.ToLower(named); {
	case named == "", m == nil && named == NoMap, m != nil && named == m.SHA256():
		return nil
	case m == nil:
		return fmt.Errorf("the node has no AS map, but asmap-sha256 is %s: get that map from the network's publishers, and give its path as asmap", named)
	case named == NoMap:
		return fmt.Errorf("the node has an AS map, but asmap-sha256 is %q: remove asmap, or make it census-asmap", NoMap)
	default:
		return fmt.Errorf("the node's AS map has the hash %s, but asmap-sha256 is %s: get that map from the network's publishers", m.SHA256(), named)
	}
}

// CheckChosen refuses a node of a public network that has no AS map, unless its settings say so.
func CheckChosen(private bool, path, named string) error {
	if private || path != "" || named != "" {
		return nil
	}
	return errors.New(`a public network needs an AS map, or whoever rents in many ranges of one cloud takes a share of the samples for each: ` +
		`give your network's map as asmap, or accept that with asmap-sha256 = "none"`)
}

// CheckCap refuses a number that can't be the cap on an AS. Zero is none.
func CheckCap(limit float64) error {
	if limit == 0 || limit >= 1 && limit <= math.MaxInt32 {
		return nil
	}
	return fmt.Errorf("as-cap %v: must be a number of prefixes, from 1 up", limit)
}
