# H101: a crashed `up --replicated` of fb3f8a36 did not open

**Found.** By opening such a folder by hand, since no test's archive has one.

**Seen.** `up` failed with `the previous version has failed`, and the workers said `unexpected argument '--store-limit'`. A folder that was stopped cleanly opened.

**Cause.** After a crash, `up` first runs its copy of the old program, with command lines that it makes itself. The fix for [H34](H34.md) had added an option to them.

**Fix.** `up` asks the program's help text whether it has that option. We compared all the command lines with those of fb3f8a36, and it is the only new option that goes to the old program. [H180](H180.md) made that a rule for all options.

**Test.** `only_a_help_text_without_an_option_shows_that_a_program_lacks_it` covers the question, and `a_program_of_an_earlier_release_gets_no_option_that_came_later` the worker's command line. The whole case needs the old program. By hand, the folder now opens with every reply, with credentials and without.

**Cost.** `up --replicated` starts the program once more.
