# Stores on a longer fork vouched for a new store

**Found by** the model of forks in `spec/founding`.

**Cause.** A store whose revision had a higher number passed for having the roster that lists the new store. Members that were later given that fork could leap past the new store, and so past its writes.

**Fix.** Only a store on the member's own revision is a witness. [The roster](../roster.md#the-model) has the model and the cost.

**Tests.** `TestStoresOnALongerForkAreNoWitnessesOfANewStore`, `TestNoForkHidesANewStore`.
