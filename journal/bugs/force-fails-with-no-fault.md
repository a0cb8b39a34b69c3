# A force failed with no fault, and its dry run had not said so

**Found by** an independent tester, who forced 120 accounts' cells back and forth between halves of the stores.

**How it showed.** Of 442 forces, 120 ended within 100 ms as `store_restarted`, though no store had restarted. Each opened its cell when it was given again. Nothing more was lost.

**Cause.** The plan's standby had applied entries that the force goes on without, from a branch that an earlier force had given up. It sets that state aside under a new boot id, which ends any plan. A standing force used to hide that by planning again.

**Fix.** The dry run says that it takes a second force, as it does for a relay. To let the plan outlive the new id would change a safety rule, for a case that needs a second disaster or `--store`.

The simulator's operator had come to force up to ten times whatever it was told, so it could not have noticed. It now forces again only after that warning, or once for a fault.

**Test:** `TestAForceWarnsThatItsStandbyMustSetAStateAside`.
