package store

// syncDir does nothing: Windows cannot sync a directory.
func syncDir(string) error { return nil }

// isOwn can't tell there.
func isOwn(string) bool { return false }
