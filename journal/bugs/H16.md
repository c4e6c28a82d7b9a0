# H16: a timer that killed its worker outside its function was not quarantined

**How it showed.** A timer's worker died just after the function had returned. The timer ran again in every new view, and nothing
else committed, also after a restart of everything.

**Cause.** Screening and strikes covered only what readers take from the log. A timer passes through no reader.

**Fix.** While input is suspected, the engine defers each timer until its worker has screened it, in the same batches as calls and
reads. A timer gets strikes and is quarantined like a call, and stays due meanwhile.

**Test.** The scenario `screening_timers`.

**Cost.** While any request has a strike, each timer takes one more epoch. A timer that was being screened when a worker failed
for another reason is 2.5 s late.

**Attacked.** An independent check read the change, and ran its scenario and the simulator's seeds with poison. A timer that is shed
after its screening is not screened again in that view. The next view screens it anew, so that can cost a recovery, but no answer.
