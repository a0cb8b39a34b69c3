package eventloop

import "time"

// A loop whose turns are stretched begins one handshake in stretchesPerGreeting stretches, or a second's worth
// at once. All the loops of a full machine then spend about a tenth of it on handshakes.
const stretchesPerGreeting = 8

// stretch is the time to add to the first loop's interval.
func (s *Server) stretch() time.Duration {
	if s.cfg.Stretch == nil {
		return 0
	}
	stretch := s.cfg.Stretch()
	if stretch > 0 && s.lacksConns() {
		return 0
	}
	return stretch
}

// lacksConns reports whether clients wait while half of the connections are in use. Any delay then costs answers.
// With fewer in use, clients dial only for a moment's shortage in their own pools, or for a delay on their way.
func (s *Server) lacksConns() bool {
	s.mu.Lock()
	waiting := s.lobby.Len()
	s.mu.Unlock()
	return waiting > 0 && float64(s.cfg.InHand())+s.first.lag.events >= float64(s.Conns()-waiting)/2
}

// sparesHost reports whether a stretched loop has begun enough handshakes for now.
func (s *Server) sparesHost() bool {
	return s.latelyAdmitted()*(stretchesPerGreeting*s.first.lag.stretch).Seconds() >= 1
}
