# Only the original archive arbitrates, and a fence states what it saw

## The problem

A restore's [wait](grace.md) proves that the old cell has stopped only if that cell looks in the store that has the mark. Nothing checked that ([OU1](bugs/bug-OU1-restore-from-a-copy.md)).
A restore and a fence also acted on the operator's word long after the facts had changed ([RS1](bugs/bug-RS1-restore-fences-a-cluster-that-is-back.md), [MA16](bugs/bug-MA16-late-fence.md)).

## Which store is the original

Each replica leaves a note, `grace/readers/REPLICA/PLACE`, in the store in which it looks. The place is a bucket's endpoint, name and prefix, or two inodes of a folder. A copy has the notes of another place.
After a real move, each replica replaces its note at its first look. A restore needs every note to name the store that it was given. The listing that gives the grace shows the notes too, so a look costs no further request.

Replicas of 0.6.0 leave no notes. An archive with none is restored as before below feature level 6, and counts as an old copy from that level on.

| option that lost, by argument | why |
| --- | --- |
| The URL in `binding.json` | It is written once, so it is wrong after a move. A link or a mount can also give a copy the original's path, as the bug's script does. |
| One note, by the leader | One replica that keeps the old URL passes its grace on to the others. |
| The ETag or date of an object | Replication keeps both. |
| The store's place in the log | The log is lost when it is needed. |

## What a restore saw

Each new leader notes its term in the archive, and the restore is called off if a later term appears. A first version went by the terms of uploads alone, and missed an idle cell, which uploads nothing. "The archive has grown" lost: a cell that is only cut off goes on uploading, and must remain restorable.
A refusal lifts every mark, and so does a signal during the wait. A failure with an unknown outcome keeps them, since lifting would cost another day.

## What a fence saw

The leader that will log the fence gives out a text with its own epoch, the last gossip of the lost cell that any cell has told it of, and the time. It refuses a fence whose text differs, or is over a minute old.
The lost cell's last commit alone is not enough: a new leader has heard none, both before and after a return. The minute covers a cell that comes back behind a cut, unheard.

A fence with no text gets 428, for the reason in [NEW2100](bugs/bug-NEW2100-late-change-behind-a-proxy.md): its bytes do not say when it was sent.
