# Sourced after common.sh, by the trial of a user's program that needs a shared mapping. That user's own mount must refuse it,
# so `up` then makes root's, and opens it to the user.
"$here/mappings/mappings-refused" user || exit
chmod 1777 "$top"; cd /
up() { try_up "$@" && chmod 777 "$A" || { echo "no cluster"; exit 2; }; }
