# H49: the wait for absent clocks came on top of a late view

**How it showed.** In the simulator, several views in a row made no cut, and all their workers were lost. The one worker that was left committed after 34 s.

**Cause.** Takeovers back off, to 24 s at most. The new view lacked machines, so its worker then waited another 10 s for their clocks ([W9](W9.md)).

**Fix.** That wait ends at most 20 s after the worker has read the last cut. The absent machines have had that time to return.

**Test.** `a_worker_that_has_long_waited_for_a_view_does_not_wait_again_for_absent_machines`.

**Cost.** After such a late view, the store's and the coordinators' clocks decide the time up to 10 s sooner.

**Attacked.** An independent check read the change, and ran mixed seeds of the simulator. It found nothing.
