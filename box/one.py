from lib import *
L = os.path.abspath("target/release/larkspur")
with cluster(L) as d:
    if "install" not in sys.argv:
        time.sleep(3)
        show("200", load(L, d, "sale", "200", 3, extra=["--seats", "2k"]), "ct")
        show("250k", load(L, d, "sale", "250k", 8, timeline="500ms"), "ctsb")
        show("250k", load(L, d, "sale", "250k", 12, timeline="500ms"), "ctsb")
        show("1M", load(L, d, "all-buy", "1M", 4), "ct")
