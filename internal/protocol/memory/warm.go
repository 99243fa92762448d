package memory

// cacheLine is the least that a processor fetches from main memory, in bytes.
const cacheLine = 64

// Warm reads the table from end to end, to bring it into the processor's cache.
//
// After a sleep, each look-up waits for main memory twice, about 340 ns in all, and a step makes
// hundreds. Read in order, the 200 KB of 12,000 prefixes come sooner. That saves a flooded
// daemon 2% of its CPU (journal/roofline.md).
// The result means nothing. It keeps the compiler from leaving the reads out.
func (p *Memory) Warm() (sum uint16) {
	const indexBytes = 2
	for i := 0; i < len(p.table.index); i += cacheLine / indexBytes {
		sum += p.table.index[i]
	}
	for _, chunk := range p.table.chunks {
		for i := 0; i < len(chunk); i += cacheLine / packedBytes {
			sum += chunk[i].high
		}
	}
	return sum
}
