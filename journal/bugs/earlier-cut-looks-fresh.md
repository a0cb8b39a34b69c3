# A member that went back to an earlier cut called it fresh

`TestAnAnnouncementThatIsHeardLateMakesNoCutLookFresh` failed 5 runs of 72: a follower called a cut of a minute ago 0.2 s old, with the homes' clocks an hour ahead.

The follower had been frozen, and then heard the announcements out of order. Hearing of a later cut made it forget the answers that dated cut 10. Hearing of cut 10 again left only wall clocks and the time of that news.

Ignoring an earlier cut was not tried, since a leader rightly goes back when the newest is damaged. Such a cut now counts as no younger than the member's knowledge of the archive, unless an answer still dates it. That can overstate its age, and never understates it.
`TestGoingBackToAnEarlierCutDoesNotMakeItLookFresh` covers it.
