# The live page hid three things that were down

**Found by** an independent tester of the page.

**How it showed.** A cell's panel had a dead spare as merely behind. With one gateway of five cut off, the page and `status` counted 4 of 4. With two sites killed, the timeline's times ran backwards.

**Cause.** The panel never looked at a store's health. Gateways were counted among those that were subscribed. The timeline took the last time of each state, so a cell that a second loss had sent back was "isolated" after it was "catching up". One run that killed two sites did not show that, so the test scripts the events.

**Fix.** The panel says "down". The count is of the configured gateways. The timeline reads only each cell's latest attempt.

**Cost.** None.

**Tests.** `TestWhatIsDownIsShownAsDown`.
