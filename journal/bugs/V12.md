# V12: an override made an internal function public

**Seen.** A subclass overrode an `@internal` function without repeating the decorator, and a client credited itself 1,000. A decorator without `functools.wraps` did the same.

**Cause.** The mark was an attribute of one function object, and only the outermost object in the last class was asked.

**Fix.** The mark belongs to the name. A name that is internal in any base is internal, and so is any other name for its function. `@internal` also notes the name in the class's body,
so a decorator that hides the function entirely changes nothing. Rust has no inheritance, and its macro reads the attribute from the source.

**Test.** `test_an_internal_function_stays_internal` in `python/tests/test_members.py`.

**Checked.** An independent check tried Pydantic's `validate_call`, a context manager as a decorator, an abstract base, a diamond, a decorator that applies `internal` itself,
a mark that is set after the class is made, and a subclass of a type that was already loaded. No client reached the function.

One case errs on the safe side: `credit = internal(Base.credit)` in one subclass marks the base's function, so it is internal in the other subclasses too.
