# Removing a site's oldest stores had the others taken for dead

Found by an independent tester of sites and partitions.

## How it showed

The members got a file without three running stores at each of two sites. The remaining stores there were declared dead until they had that file too.

## Cause

By their old file, those stores sent their beats through the removed ones, whom the members now refused. By the members' file they were aggregators themselves, and so were never asked to beat directly.

## Fix

A member asks each store for direct beats, once a second, while the store's file is older than its own and it expects the store's beats unaggregated. It does so before any silence, since a site without a member has only 150 ms.

## Tests

`TestRemovingAggregatorsKillsNoOtherStore`.
In the tester's script, no cell closes and no request fails.
