// When a list's rows may move, so that a tap lands on the row that it was aimed at.

/** It spans the time to aim at the next row. */
const INTERACTION_TIMEOUT_MS = 3000;
/** A finger gives no sign before its first tap, so rows also move rarely. */
const MIN_MOVE_INTERVAL_MS = 5000;

export class RowHold {
  #interactionEndMs = 0;
  #nextMoveMs = 0;

  /** @param {HTMLElement} list */
  constructor(list) {
    const recordInteraction = () => (this.#interactionEndMs = performance.now() + INTERACTION_TIMEOUT_MS);
    // A touch that scrolls sends no further pointer events.
    for (const type of ["pointerdown", "pointermove", "touchmove", "wheel", "keydown", "click"])
      list.addEventListener(type, recordInteraction, { capture: true, passive: true });
  }

  /** Whether a pointer, finger or key has acted on the list lately. */
  isInUse() {
    return performance.now() < this.#interactionEndMs;
  }

  /** @param {boolean} isUrgent An urgent move waits only while the list is in use. */
  mayMoveRows(isUrgent) {
    return !this.isInUse() && (isUrgent || performance.now() >= this.#nextMoveMs);
  }

  recordMove() {
    this.#nextMoveMs = performance.now() + MIN_MOVE_INTERVAL_MS;
  }
}
