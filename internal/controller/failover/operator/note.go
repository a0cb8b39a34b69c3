package operator

// note changes nothing. It records what an operator does by other means, such as an import.
func (d *draft) note() error {
	if d.Reason == "" {
		return refuse(CodeInvalid, "a note needs its text, as the reason")
	}
	d.say("note: %s", d.Reason)
	return nil
}
