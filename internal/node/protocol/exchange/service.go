package exchange

// SetService replaces the service port and key together. Each Answer is proved whole, so no peer sees half of the change.
func (x *Exchange) SetService(port uint16, key []byte) {
	// A longer key leaves room for fewer challenges under one signature. Those of a step that is under way are asked again.
	x.answerer.batches = x.answerer.batches[:0]
	x.ServicePort, x.ServiceKey = port, key
}
