package soak

import "context"

func (s *soak) rollOut(context.Context) error { return nil }
