// The side panel's tabs. The alerts have one only in the compact layout, and are otherwise always shown.

import { getElement } from "./dom.js";

/** In the compact layout, replaces the card or another panel by the alerts. */
export function openAlertPanel() {
  const tab = getElement("alert-tab");
  if (tab.clientWidth > 0) tab.click();
}

/** @param {() => void} onSelect */
export function attachTabs(onSelect) {
  const tabs = [...document.querySelectorAll("[role=tab]")];
  const [alertTab, rollCallTab] = tabs;
  const isCompact = () => alertTab.clientWidth > 0;
  const selectTab = (/** @type {Element} */ selectedTab) => {
    for (const tab of tabs) {
      tab.ariaSelected = String(tab === selectedTab);
      getElement(tab.getAttribute("aria-controls") ?? "").classList.toggle("inactive", tab !== selectedTab);
    }
  };
  for (const tab of tabs) {
    tab.addEventListener("click", () => {
      selectTab(tab);
      // The compact layout shows the card instead of the tab's panel.
      if (isCompact()) getElement("unit-close").click();
      onSelect();
    });
  }
  selectTab(isCompact() ? alertTab : rollCallTab);
  addEventListener("resize", () => alertTab.ariaSelected === "true" && !isCompact() && selectTab(rollCallTab));
}
