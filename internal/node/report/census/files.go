package census

import (
	"cmp"
	"encoding/hex"
	"slices"
	"strings"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/core"
	"github.com/tessellate/peersample/internal/node/protocol/spread"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

const (
	// FilesWindow is how far back the shares of files look. A new file reaches all nodes within it.
	FilesWindow = time.Minute
	// A quarter of the draws ask about the file. maxFileAnswers is twice what they bring in a FilesWindow.
	maxFileAnswers = int(FilesWindow/time.Second) * core.DefaultDraws / 2
	// maxFiles is the most answers that are listed singly, since liars can each name a serial of their own.
	maxFiles = 6
	// unsigned is the digest of a file without signatures, less its leading zeros.
	unsigned = "1"
)

// The kinds of FileShare.
const (
	// Own, Newer and Older are files, by how they rank against the node's.
	Own, Newer, Older = "own", "newer", "older"
	// None: the peer's file names no publishers, or its release knows of none.
	None = "none"
	// Silent: the peer has another file than the node, and did not say which.
	Silent = "silent"
	// Other sums up the rarest answers.
	Other = "other"
)

// FileShare is the share of the live prefixes that give one answer about the network's file.
// There is only their word for it, but each prefix has the same say, so liars
// can add to a share or take from it no more than their own.
type FileShare struct {
	// Kind is "own", "newer", "older", "none", "silent" or "other".
	Kind string `json:"kind"`
	// Serial and Digest are set for the first three kinds. Digest is empty if the file is not signed.
	Serial     uint32  `json:"serial"`
	Digest     string  `json:"digest"`
	Share      float64 `json:"share"`
	ShareError float64 `json:"shareError"`
}

// fileAnswer is what a drawn peer said of its file.
type fileAnswer struct {
	at      core.Instant
	holding spread.Holding
	rank    wire.Rank
}

// Read is for spread.Config.
func (r *Recorder) Read(now core.Instant, reading spread.Reading) {
	r.fileAnswers.Add(fileAnswer{now, reading.Holding, reading.Rank})
}

// fileShares sums up the answers from a time on, the largest share first.
func fileShares(fileAnswers []fileAnswer, start core.Instant, own wire.Rank) []FileShare {
	counts, total := map[FileShare]int{}, 0
	for _, c := range fileAnswers {
		if c.at >= start {
			counts[c.describe(own)]++
			total++
		}
	}
	list := make([]FileShare, 0, len(counts))
	for f, count := range counts {
		f.Share = float64(count) / float64(total)
		list = append(list, f)
	}
	slices.SortFunc(list, func(a, b FileShare) int {
		return cmp.Or(cmp.Compare(b.Share, a.Share), cmp.Compare(b.Serial, a.Serial), cmp.Compare(b.Digest, a.Digest), cmp.Compare(a.Kind, b.Kind))
	})
	if len(list) > maxFiles {
		other := FileShare{Kind: Other}
		for _, f := range list[maxFiles:] {
			other.Share += f.Share
		}
		list = append(list[:maxFiles], other)
	}
	for i := range list {
		list[i].ShareError = z95 * standardError(list[i].Share, total)
	}
	return list
}

func (c *fileAnswer) describe(own wire.Rank) FileShare {
	if c.holding == spread.NoFile {
		return FileShare{Kind: None}
	}
	if c.holding == spread.Silent {
		return FileShare{Kind: Silent}
	}
	f := FileShare{Kind: Older, Serial: c.rank.Serial, Digest: hex.EncodeToString(c.rank.Digest[:])}
	if strings.TrimLeft(f.Digest, "0") == unsigned {
		f.Digest = ""
	}
	switch {
	case c.rank.Edition == own.Edition:
		f.Kind = Own
	case c.rank.After(own):
		f.Kind = Newer
	}
	return f
}

// largestFile returns the largest share of a kind, or a share of zero.
func (r *Report) largestFile(kind string) FileShare {
	for _, f := range r.Files {
		if f.Kind == kind {
			return f
		}
	}
	return FileShare{}
}
