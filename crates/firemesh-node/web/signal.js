// Draws attention to a new urgent message. A browser allows that only once its user has touched the page.

const VIBRATION_PATTERN_MS = [400, 200, 400];
const TONE_FREQUENCIES_HZ = [880, 660, 880, 660];
const TONE_DURATION_S = 0.25;

/** @type {AudioContext | undefined} */
let audio;

export function playSignal() {
  if (!navigator.userActivation?.hasBeenActive) return;
  navigator.vibrate?.(VIBRATION_PATTERN_MS);
  const context = (audio ??= new AudioContext());
  const oscillator = new OscillatorNode(context, { type: "triangle" });
  TONE_FREQUENCIES_HZ.forEach((frequencyHz, index) =>
    oscillator.frequency.setValueAtTime(frequencyHz, context.currentTime + index * TONE_DURATION_S),
  );
  oscillator.connect(context.destination);
  oscillator.start();
  oscillator.stop(context.currentTime + TONE_FREQUENCIES_HZ.length * TONE_DURATION_S);
}
