#!/bin/bash
# Two parallel links lie in the duct 0417, and the second in 0520 too. A spreadsheet saves the first cell as the number 417, and the second as it is.
# Right: the service over them is not called protected. To refuse the file is right. CONTROL=1: the first cell is 0417.
# FORM=decimal: a cell that was saved with decimals. FORM=list: lists as a Python script writes them, which `import` reads rightly.
. "$(dirname "$0")/../lib.sh"
case $FORM in
decimal) first=417.0 second='417;520' ;;
list) first='[417]' second='"[417, 520]"' ;;
*) first=417 second='0417;0520' ;;
esac
control && first=0417 second='0417;0520'
switches a,west,edge b,west,edge; table links a,a_port,b,b_port,cost,duct a,1,b,1,10,$first "a,2,b,2,20,$second"; services pay,10.2.0.0/24,a,b
"$BIN/cairnctl" init net trial > init.log 2>&1 || { control && unfit "$(cat init.log)"; right "the file is refused: $(cat init.log)"; }
grep -i duct init.log
lab
await 30 says '^pay .*(protected|spur)' ctl service status pay || unfit "the service does not carry: $(ctl service status pay 2>&1)"
await 5 says '^pay .* protected' ctl service status pay; protected=$?
ctl service status pay
[ $protected = 0 ] && bug "the service is called protected, by a link in the same duct"
right "the two links share a duct"
