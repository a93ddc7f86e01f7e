# survivor-forgets-its-epochs

**Found by** a tester (a model), on real controllers.

**How it showed.** Controllers ran through 120 changes of the operators' threshold with no restart. Three were then lost, and replaced by a recovery. With only three switches it took 26 to 37 s in 3 of 3 runs, and the survivors 35 to 49 s of CPU.
In the first, each took 14 to 16 s to start again after its seal. In 2 of 2 controls the survivors were restarted beforehand, and it took 8 and 10 s, and 14 to 15 s of CPU.
With 200 epochs and 64 operators, two survivors took 63 and 80 s to start again, and `recover apply` failed. Such a folder alone starts in 2 s.
All this was on six busy cores, so the case may need more `EPOCHS` on idle ones.

**Promise.** P188: writes resume about 3 s after `recover apply`. **Class:** hang. It takes many epochs in one process's life.

**Cause.** By reading; no profile was taken. After a chore, `Run` (`internal/controller/move.go`) starts again with the trust file that the process read at its start. While the folder is read, the mesh serves under that old list.
So it tells each caller that it is in epoch 1, and is sent every change since. `takeNews` verifies them all for each call, with no bound on how many run at once. The three waiting newcomers call about 40 times a second, which starves the reading.

**Fix** (another model). After a chore the controller reads its trust file again, as a new process would. On four busy cores the case then took 6 s, and the survivors 11 s of CPU. The checks of strangers' news are still not bounded.

**Tests.** `TestAfterAChoreAControllerBeginsInItsNewestEpoch`, and `lab/cases/admitted/survivor-forgets-its-epochs`, which takes about two minutes.

The case once missed its 20 s in a sweep, whose log is gone. Another model could not repeat that. On three cores it took 8 s, as did its control, and 11 s beside another case. Its limit is in wall-clock time, and was left as it is.
