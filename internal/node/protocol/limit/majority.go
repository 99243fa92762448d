package limit

// Leader returns the only value that over half of the items can have, by Boyer and Moore's method. Whether
// they do is for the caller to count. It returns zero if there are no items.
func Leader[Item any, Value comparable](items []Item, valueOf func(Item) Value) (leader Value) {
	margin := 0
	for _, item := range items {
		value := valueOf(item)
		switch {
		case margin == 0:
			leader, margin = value, 1
		case value == leader:
			margin++
		default:
			margin--
		}
	}
	return leader
}
