# kept-blocks-fill-disk

**Found by** a model tester, at 13b75d06.

**How it showed.** A controller that needed 71 MiB of its 100 filled the rest with blocks that no mirror wanted, and stopped.

**Cause.** The newest blocks had their budget however little was free, and any failure to write them ended the controller.

**Fix.** All kept blocks share half of the room. A write that finds none deletes blocks and tries again. Blocks that do not fit are a gap. See [copies and room](../copies-and-room.md).

**Test.** `TestTheNewestBlocksLeaveHalfOfASmallDisk`, `TestBlocksMakeWayForAWriteThatFindsNoRoom`, `TestBlocksWithNoRoomAreAGapAndNoFailure`, and the case of this name.
