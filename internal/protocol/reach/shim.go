package reach

func (g *Gate) Warned() bool { return false }
