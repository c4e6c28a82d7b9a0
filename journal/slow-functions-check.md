# A check of slow functions

It found [W200](bugs/W200.md), [B200](bugs/B200.md) and [B201](bugs/B201.md).
