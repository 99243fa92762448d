package census

import "github.com/tessellate/peersample/internal/wire"

var ownEdition = wire.Edition{Serial: 7, Digest: [16]byte{7}}
