# W37: Python functions ignored the module's `decimal` context

**How it showed.** An independent check compared functions with plain Python. A module set `decimal.getcontext().rounding = ROUND_HALF_UP` at its top level, and its functions still rounded 2.5 to 2. Precision and traps were ignored too, with no error.

**Cause.** Each function starts with empty context variables, so that nothing leaks from one call to the next. That also dropped what the module had set.

**Fix.** Once the application has loaded, the settings that it changed go into `decimal.DefaultContext`, of which every function gets a new copy. They are in the version. What a function changes still ends with it.

**Test.** `python/tests/test_arithmetic.py`, and a case of `test_what_reaches_a_function_indirectly_is_in_the_version`.

**Cost.** An application that changes these settings gets a new version once, and its results change to those of plain Python. Calls take no longer.

**Limits.** A test kit takes the settings that its thread has when the kit is made, and they hold for all kits of that process until the next is made. A context variable of your own still starts empty in each function; give it a `default`.

**Attacked.** An independent check set seven contexts in the test kit, among them a precision of 3 and a trap on floats. Stored decimals kept all their digits, and no flag leaked into a function. A module that changes only `DefaultContext` gets the same results as before.
One that changes `DefaultContext`, and then sets its own context back to Python's value, still gets the first, as a new thread does in plain Python.
