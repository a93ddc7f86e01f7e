#!/bin/bash
# flicker.sh SEED prints a schedule of 55 s in which random controllers, and often all, lose power again and again.
# Some cuts come while they are still starting.
RANDOM=$1
echo at_ms,action,target,arg
for ((at = 1000; at < 55000; at += 200 + RANDOM % 3500)); do
	hit=all
	if ((RANDOM % 2)); then
		hit=c$((1 + RANDOM % 7))
		for name in c1 c2 c3 c4 c5 c6 c7; do
			if [[ $name != "${hit%% *}" ]] && ((RANDOM % 2)); then hit+=" $name"; fi
		done
	fi
	echo "$at,power-off,$hit,"
	echo "$((at += 400)),power-on,all,"
done
