# The relay ended on errors of Kafka's that pass

**Found by** a tester, a model, with franz-go's `kfake`. Brokers denied a topic for 30 s, as they can in a reassignment, and the relay exited after 20 s. One `CORRUPT_MESSAGE` or `UNKNOWN_SERVER_ERROR` ended it at once.

**Cause.** Every error that the library gave up on was taken as final. It gives up on an unknown topic after four tries, and never repeats the other two.

**Fix.** The relay sends the failed records again, with a new client, after any error that Kafka's protocol marks as retriable, and after `UNKNOWN_SERVER_ERROR`, since a repeat is allowed. A topic that has never taken a record is still a wrong name. Endless tries in the library would have hidden that.

A retry must not reorder an account's events. With a batch the library fails only what its partition has buffered, and would send records that were added later. So all are now buffered before any is sent, and a client's first record goes alone, to load the topic.

**Cost.** One round trip at the start, and after each such error.

**Tests:** `TestKafkasPassingErrorsAreWaitedOut` and `TestKafkasLastingErrorsEndTheRelay`.
