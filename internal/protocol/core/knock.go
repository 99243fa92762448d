package core

// NoteKnock takes whether the host has let a packet of Config.Knock leave.
func (c *Core) NoteKnock(sent bool) { c.self.NoteKnock(sent) }
