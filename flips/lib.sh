# b LABEL OFF bench-arguments: prints p50/p99, the share of epochs within three steps, and refusals
b() { l=$1; echo "$2" > $OFF_FILE; o=$2; shift 2
  timeout 60 $B bench "$@" --gateways $G --closing-reads 1k 2>$D/err | python3 -c '
import json,sys
try:
 j=json.load(sys.stdin); c=j["committed"]; s=j["breakdown"]["epochs"]["by_steps"]; t={x["name"]:x for x in j["breakdown"]["stages"]}
 x=" r%d"%j["refused"] if j["refused"] else ""
 if j["check"]!="passed" and not (isinstance(j["check"],dict) and j["check"].get("passed")): x+=" CHECK"
 if sys.argv[1]=="A": x+=" "+" ".join("%s=%.1f/%.1f"%(k[:7],t[k]["mean_ms"],t[k]["slowest_calls_ms"]) for k in ["gateway","append_wait","input_append","input_read","epoch_wait","step_1","step_2","step_3","apply","cut_append","reply"])+" lag=%s/%s"%(j["lag"].get("p50_ms"),j["lag"].get("p99_ms"))
 print("%s-%s %.1f/%.0f %d%%%s"%(sys.argv[1],sys.argv[2],c["p50_ms"],c["p99_ms"],100*sum(s[:3])/sum(s),x),end="; ")
except Exception as e: print(sys.argv[1],"ERR",repr(e)[:60],end="; ")' $l "$o"
  grep -i 'late.*p99' $D/err | grep -v "Calls were" | grep -o "p99.*" | tr '\n' ' '; }
# v LABEL "VARIANTS" bench-arguments: the new build runs each variant, in random order
v() { l=$1; all=$2; shift 2; [ -n "$NEW" ] || all=.; for o in $(shuf -e $all); do b $l $o "$@"; done; }
warm() { b w . sale --rate ${RATE:-250k} --duration 1s --seats 50k >/dev/null; }
SALE="sale --rate ${RATE:-250k} --duration 4s"
