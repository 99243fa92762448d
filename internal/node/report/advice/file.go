package advice

// Peers are no authority on whose keys to trust, so the cure is a file from the network's own channels.
const (
	fileApartAdvice = "Most peers have a network file that this node refuses, so it may trust keys that have been replaced or stolen: " +
		"get the newest file from the network's publishers, install it and reload; if this node's own file is the newest, it lacks signatures that the peers demand."
	fileApartWarning = "most peers have a network file that this node refuses; see peersample status"
)
